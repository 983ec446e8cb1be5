using System.Numerics;
using System.Runtime.InteropServices;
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
        _interiorQuantizer.QuantizeSigned(_fluxes, _amounts);
        Span<Vector<long>> deltas = AsVectors(_deltas.AsSpan());
        Span<Vector<long>> north = AsVectors(_amounts.AsSpan(South - RegionWidth)), south = AsVectors(_amounts.AsSpan(South));
        Span<Vector<long>> west = AsVectors(_amounts.AsSpan(East - 1)), east = AsVectors(_amounts.AsSpan(East));
        for (int index = 0; index < deltas.Length; index++)
        {
            deltas[index] = north[index] + west[index] - south[index] - east[index];
        }
        tick.ApplyDeltas(Water, firstCell: 0, _deltas);
    }

    /// <summary>The JIT does not vectorize loops by itself.</summary>
    private static Span<Vector<T>> AsVectors<T>(Span<T> values) where T : struct => MemoryMarshal.Cast<T, Vector<T>>(values);

    /// <summary>Computes the flux from each cell to the one <paramref name="offset"/> later.</summary>
    private static void ComputeFluxes(ReadOnlySpan<ulong> cells, int offset, Span<double> fluxes)
    {
        var units = MemoryMarshal.Cast<ulong, Vector<long>>(cells);
        var neighborUnits = MemoryMarshal.Cast<ulong, Vector<long>>(cells[offset..]);
        Span<Vector<double>> fluxVectors = AsVectors(fluxes);
        for (int index = 0; index < neighborUnits.Length; index++)
        {
            fluxVectors[index] = Vector.ConvertToDouble(units[index] - neighborUnits[index]) * (FlowFraction / UnitsPerMeter);
        }
        for (int cell = neighborUnits.Length * Vector<long>.Count; cell + offset < cells.Length; cell++)
        {
            fluxes[cell] = ComputeFlux(cells[cell], cells[cell + offset]);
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
            fluxes[pair] = double.MaxNative(0, ComputeFlux(cells[(int)borderCells[pair]], halo[pair]));
        }
        Span<ulong> amounts = stackalloc ulong[RegionWidth];
        _borderQuantizers[link].QuantizeUnsigned(fluxes, amounts);
        tick.Send(link, Water, amounts, acceptedAmounts: stackalloc ulong[RegionWidth]);
    }
}
