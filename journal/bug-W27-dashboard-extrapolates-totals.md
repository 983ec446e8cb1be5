# W27: The dashboard extrapolated a region's total from samples

**Found by** a model review of the code.

**How it showed.** Ten cells with 500 units in the last showed 0 "in all". 40,000 cells with 1,000,000 in one showed 0 or
3,250,000.

**Cause.** It multiplied the mean of the map's samples by the cell count. Those samples omit an incomplete last row, and the label
did not say that accounts are excluded.

**Fix.** For up to 50,000 values it reads every cell, and shows the sum "in all cells". For a larger region it shows the sample's
mean and size, and no total. Summing such a region every second would occupy its leader.

**Test.** "shows a region's total only if it is exact".

**Cost.** Large regions show no total.
