package format

// A feature level names the requests, replicated commands and fields that a release understands. Servers
// of different levels run together during an upgrade, so a feature is used only once the placement map
// records that all of them support its level. The first release reports no level, which reads as 0.
const (
	// FeatureLevel1 is the level of the second release.
	FeatureLevel1 = 1
	// FeatureLevel2 is the level of the third release.
	FeatureLevel2 = 2
	// FeatureLevel3 is the level of the fourth release.
	FeatureLevel3 = 3
	// CurrentFeatureLevel is the highest level that this build supports.
	CurrentFeatureLevel = FeatureLevel3
)
