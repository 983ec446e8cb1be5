using ZincFlux;

namespace GameServer;

/// <summary>
/// Water that levels out across a grid of regions, computed in floating point. An instance serves one region.
/// It holds no conserved state, so a new leader starts with a new one.
/// </summary>
internal sealed class LakePhysics : IDisposable
{
    public const ushort Water = 0;
    public const int RegionCount = 6;
    private const int ColumnCount = 3;
    private const int RegionWidth = 32;
    private const int CellCount = RegionWidth * RegionWidth;
    private const double UnitsPerMeter = 1e6;
    /// <summary>The share of a difference in depth that flows in one tick.</summary>
    private const double FlowFraction = 0.05;

    private readonly double[] _fluxes = new double[2 * CellCount];
    private readonly long[] _amounts = new long[2 * CellCount];
    private readonly long[] _deltas = new long[CellCount];
    private readonly Quantizer _interiorQuantizer = Quantizer.Create(2 * CellCount, UnitsPerMeter);
    private readonly List<Quantizer> _borderQuantizers = [];

    /// <summary>Creates a world in which region N starts with N + 1 meters of water.</summary>
    public static void CreateLake(Node node, uint nodeCount)
    {
        var depths = Enumerable.Range(0, RegionCount * CellCount).Select(cell => (cell / CellCount) + 1);
        ulong[] cells = [.. depths.Select(depth => (ulong)(depth * UnitsPerMeter))];
        var world = new World
        {
            Name = "lake",
            NodeCount = nodeCount,
            Topology = TopologyKind.Grid,
            ColumnCount = ColumnCount,
            RowCount = RegionCount / ColumnCount,
            RegionWidth = RegionWidth,
            RegionHeight = RegionWidth,
            TickHz = 60,
            Quantities = new[] { new Quantity { Name = "water", InitialCells = cells } },
        };
        node.CreateWorld(world, timeoutMs: 120_000);
    }

    public void RunTick(Tick tick)
    {
        LevelInterior(tick);
        ushort linkCount = tick.GetRegion().LinkCount;
        while (_borderQuantizers.Count < linkCount)
        {
            _borderQuantizers.Add(Quantizer.Create(RegionWidth, UnitsPerMeter));
        }
        for (ushort link = 0; link < linkCount; link++)
        {
            LevelBorder(tick, link);
        }
        tick.PublishHalo(Water);
    }

    public void Dispose()
    {
        _interiorQuantizer.Dispose();
        _borderQuantizers.ForEach(quantizer => quantizer.Dispose());
    }

    /// <summary>Returns the meters that flow from a cell to its neighbor.</summary>
    private static double ComputeFlux(ulong units, ulong neighborUnits) =>
        (long)(units - neighborUnits) * (FlowFraction / UnitsPerMeter);

    /// <summary>Returns the east and south neighbors of a cell, or the cell itself at the region's edge.</summary>
    private static (int East, int South) GetNeighbors(int cell) =>
        ((cell + 1) % RegionWidth == 0 ? cell : cell + 1, cell + RegionWidth < CellCount ? cell + RegionWidth : cell);

    /// <summary>Quantizes each edge's flux, not each cell's change, so that the deltas sum to exactly zero.</summary>
    private void LevelInterior(Tick tick)
    {
        ReadOnlySpan<ulong> cells = tick.GetCells(Water)[..CellCount];
        Span<double> fluxes = _fluxes;
        Span<long> amounts = _amounts, deltas = _deltas;
        for (int cell = 0; cell < CellCount; cell++)
        {
            (int east, int south) = GetNeighbors(cell);
            fluxes[2 * cell] = ComputeFlux(cells[cell], cells[east]);
            fluxes[(2 * cell) + 1] = ComputeFlux(cells[cell], cells[south]);
        }
        _interiorQuantizer.QuantizeSigned(fluxes, amounts);
        deltas.Clear();
        for (int cell = 0; cell < CellCount; cell++)
        {
            (int east, int south) = GetNeighbors(cell);
            deltas[cell] -= amounts[2 * cell] + amounts[(2 * cell) + 1];
            deltas[east] += amounts[2 * cell];
            deltas[south] += amounts[(2 * cell) + 1];
        }
        tick.ApplyDeltas(Water, firstCell: 0, deltas);
    }

    /// <summary>Sends only outflow; the neighbor computes the opposite direction.</summary>
    private void LevelBorder(Tick tick, ushort link)
    {
        Status status = tick.TryGetHalo(link, Water, out ReadOnlySpan<ulong> halo);
        if (status == Status.NotFound)
        {
            return;
        }
        status.ThrowIfFailed();
        ReadOnlySpan<ulong> cells = tick.GetCells(Water);
        ReadOnlySpan<uint> borderCells = tick.GetLink(link).LocalCells;
        Span<double> fluxes = stackalloc double[RegionWidth];
        for (int pair = 0; pair < borderCells.Length; pair++)
        {
            fluxes[pair] = Math.Max(0, ComputeFlux(cells[(int)borderCells[pair]], halo[pair]));
        }
        Span<ulong> amounts = stackalloc ulong[RegionWidth];
        _borderQuantizers[link].QuantizeUnsigned(fluxes, amounts);
        tick.Send(link, Water, amounts, acceptedAmounts: stackalloc ulong[RegionWidth]);
    }
}
