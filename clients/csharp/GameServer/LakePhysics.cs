using System.Numerics;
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
    // The offsets of each cell's south and east edge. A row of zeros precedes each block.
    private const int South = RegionWidth;
    private const int East = South + CellCount;
    private const int EdgeCount = East + CellCount;
    private const double UnitsPerMeter = 1e6;
    /// <summary>The share of a difference in depth that flows in one tick.</summary>
    private const double FlowFraction = 0.05;

    private readonly double[] _fluxes = new double[EdgeCount];
    private readonly long[] _amounts = new long[EdgeCount];
    private readonly long[] _deltas = new long[CellCount];
    private readonly Quantizer _interiorQuantizer = Quantizer.Create(EdgeCount, UnitsPerMeter);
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

    /// <summary>Quantizes each edge's flux, not each cell's change, so that the deltas sum to exactly zero.</summary>
    private void LevelInterior(Tick tick)
    {
        ReadOnlySpan<ulong> cells = tick.GetCells(Water)[..CellCount];
        ComputeFluxes(cells, RegionWidth, _fluxes.AsSpan(South));
        ComputeFluxes(cells, 1, _fluxes.AsSpan(East));
        for (int cell = RegionWidth - 1; cell < CellCount; cell += RegionWidth)
        {
            _fluxes[East + cell] = 0;
        }
        long[] amounts = _amounts, deltas = _deltas;
        _interiorQuantizer.QuantizeSigned(_fluxes, amounts);
        for (int cell = 0; cell < CellCount; cell += Vector<long>.Count)
        {
            var inflow = new Vector<long>(amounts, South + cell - RegionWidth) + new Vector<long>(amounts, East + cell - 1);
            (inflow - new Vector<long>(amounts, South + cell) - new Vector<long>(amounts, East + cell)).CopyTo(deltas, cell);
        }
        tick.ApplyDeltas(Water, firstCell: 0, deltas);
    }

    /// <summary>Computes the flux from each cell to the one <paramref name="offset"/> later. The JIT does not vectorize loops.</summary>
    private static void ComputeFluxes(ReadOnlySpan<ulong> cells, int offset, Span<double> fluxes)
    {
        int edgeCount = cells.Length - offset;
        for (int start = 0; start < edgeCount; start += Vector<ulong>.Count)
        {
            int cell = Math.Min(start, edgeCount - Vector<ulong>.Count);
            var difference = Vector.AsVectorInt64(new Vector<ulong>(cells[cell..]) - new Vector<ulong>(cells[(cell + offset)..]));
            (Vector.ConvertToDouble(difference) * (FlowFraction / UnitsPerMeter)).CopyTo(fluxes[cell..]);
        }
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
