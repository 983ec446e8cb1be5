# The destination of a removed region's cells

## Problem

`region remove --into` added cell `i` to cell `i` modulo the heir's cell count, and spilled an overflow into the first cells with room. The audit balanced,
but a studio found the south's ore in the north. The runtime knows no geometry, so only the caller can say where matter belongs.

## Choice

A removal has a `CellDestination`: one cell, a map of every cell, `Modulo`, or `None`, which requires empty cells. The heir applies it in `Inherit`. Its record
already held the heir's own cells, so no record, snapshot or replay changes. `Modulo` is encoded as the variant of formats 2 and 3, so a stored removal keeps its
mapping and the checksum of its key. A retry without a destination still finds such a removal.

| Check | Where | Result |
|---|---|---|
| The map's length, and the heir's cells | The directory's topology | 400, and nothing changes |
| Units without a destination; a total that no single cell holds | The region's `Occupancy`, before the acceptance | 409. Without a destination, a region that does not answer gives 503 |
| Both again, and the overflow of each cell | The heir | The removal waits, and a repetition replaces it, also with the same heir |

## Options

| Option | Why not |
|---|---|
| Always require a destination | It needs no third check, but breaks every script that removes an emptied dungeon, for no gain to its user |
| `Stop` refuses while cells hold units | The region would keep serving, but without its borders, and a replacement would need a second fence beside `ExcludeInheritance` |
| Spill an overflow, as `Modulo` does | It moves matter to unrelated cells again |
| A sparse map, whose other cells must be empty | A truncated file would pass every early check, and block the sealed region |
| A second variant `RemoveRegionTo` in the public enum | A host that uses the first would keep the silent mapping, and 12 matches would need both |
| A map without a header | Swapped columns of a permutation would be read without an error |

## The file

The `csv` crate reads it. The delimiter is the one under which a row holds both column names. The crate's line numbers count neither a lone CR nor the empty lines
before a row, so an error computes its own.
