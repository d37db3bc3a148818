package format

// A feature level names the requests, replicated commands and fields that a release understands. Servers
// of different levels run together during an upgrade, so a feature is used only once the placement map
// records that all of them support its level. The first release has level 0, and the second level 1.
const (
	// FeatureLevel2 is the level of the third release.
	FeatureLevel2 = 2
	// FeatureLevel3 is the level of the fourth release.
	FeatureLevel3 = 3
	// FeatureLevel4 is the level of the fifth release.
	FeatureLevel4 = 4
	// MinFeatureLevel is the lowest level of a running peer, so features up to it need no check. Stored data and logged
	// commands can be of any level.
	MinFeatureLevel = FeatureLevel2
	// CurrentFeatureLevel is the highest level that this build supports.
	CurrentFeatureLevel = FeatureLevel4
)
