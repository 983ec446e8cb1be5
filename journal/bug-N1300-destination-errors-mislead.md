# N1300: two refusals of a removal do not name their cause well

Open. Both refuse the request and change nothing. There is no test.

| Trigger | Response | Expected |
|---|---|---|
| `POST /v1/topology/changes` with `"destination": 63` or `"destination": [0, 1]`, which are the forms of the Python client | 400 `the body is not uncompressed JSON in UTF-8: ... remove_region.destination: expected value` | That the body is valid JSON, and `destination` needs `{"cell": 63}` or `{"cell_map": [0, 1]}` |
| `region remove` without a destination, or with a cell that would overflow | `... units of quantity 0` | The quantity's name, which is what users know |

`serde_json` classifies a number or an array in the position of an enum as a syntax error, and the server takes every syntax error for a
wrong encoding. The second message comes from the ledger, which knows only the IDs of quantities.
