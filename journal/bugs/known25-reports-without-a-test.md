# known8, known25, known36 and known42: reports without a test

| ID | Report | State |
| --- | --- | --- |
| known8 | A mapping gave zeros. | Fixed from reading the code alone |
| known25 | On an overloaded machine, two calls took 31 s. | Open |
| known36 | At 40,000 mutations/s, a failed storage server delayed calls by up to 2.6 s. | Open |
| known42 | Three failures of the simulation | Fixed from reading the code alone |
