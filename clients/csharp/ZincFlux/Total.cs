namespace ZincFlux;

public readonly partial record struct Total
{
    /// <summary>The total as one number.</summary>
    public UInt128 Value => new(High, Low);
}
