namespace ZincFlux;

/// <summary>The idempotency key of a command: a UUIDv7. A retry must reuse it, at the same region.</summary>
[StructLayout(LayoutKind.Sequential, Pack = 1)]
public readonly record struct CommandKey
{
    private const int ByteCount = 16;

    // The bytes of the UUID, in network order.
    private readonly ulong _firstHalf;
    private readonly ulong _secondHalf;

    /// <summary>Converts a key from elsewhere, such as <see cref="Guid.CreateVersion7()"/>.</summary>
    public static CommandKey FromGuid(Guid key)
    {
        Span<byte> bytes = stackalloc byte[ByteCount];
        key.TryWriteBytes(bytes, bigEndian: true, out _);
        return MemoryMarshal.Read<CommandKey>(bytes);
    }

    /// <summary>Returns the key as the HTTP API and the feed show it.</summary>
    public Guid ToGuid() => new(MemoryMarshal.AsBytes([_firstHalf, _secondHalf]), bigEndian: true);

    /// <inheritdoc/>
    public override string ToString() => ToGuid().ToString();
}

public readonly partial record struct Location
{
    /// <summary>The region that executes the command, as the owner of application state.</summary>
    public static Location Region => new() { Kind = LocationKind.Region };

    /// <summary>The cell with this index.</summary>
    public static Location Cell(uint index) => new() { Kind = LocationKind.Cell, Id = index };

    /// <summary>The account with this ID.</summary>
    public static Location Account(ulong id) => new() { Kind = LocationKind.Account, Id = id };
}

[StructLayout(LayoutKind.Auto)]
public readonly partial record struct Operation
{
    /// <summary>The parameters of a transfer or an offer.</summary>
    public Trade? Trade { get; init; }

    /// <summary>The offer that an acceptance names.</summary>
    public Acceptance? Acceptance { get; init; }

    /// <summary>Moves units between two cells or accounts of the region.</summary>
    public static Operation Move(Location from, Location to, ushort quantity, ulong amount) =>
        new() { Kind = OperationKind.Move, Location = from, Destination = to, Quantity = quantity, Amount = amount };

    /// <summary>Creates units, logged under <paramref name="reason"/>.</summary>
    public static Operation Source(Location to, ushort quantity, ulong amount, string reason) =>
        new() { Kind = OperationKind.Source, Location = to, Quantity = quantity, Amount = amount, Reason = reason };

    /// <summary>Destroys units, logged under <paramref name="reason"/>.</summary>
    public static Operation Sink(Location from, ushort quantity, ulong amount, string reason) =>
        Source(from, quantity, amount, reason) with { Kind = OperationKind.Sink };

    /// <summary>Sends an account, with its application state, to another region.</summary>
    public static Operation Carry(ulong account, uint toRegion) =>
        CreateForAccount(OperationKind.Carry, account) with { ToRegion = toRegion };

    /// <summary>Refuses the command unless the region holds the account.</summary>
    public static Operation RequireAccount(ulong account) => CreateForAccount(OperationKind.RequireAccount, account);

    /// <summary>Reads an entry of application state. An expected version of 0 means absent.</summary>
    public static Operation Get(Location owner, string key, ulong? expectedVersion = null) => new()
    {
        Kind = OperationKind.Get,
        Location = owner,
        Key = key,
        HasExpectedVersion = expectedVersion.HasValue,
        ExpectedVersion = expectedVersion ?? 0,
    };

    /// <summary>Writes an entry of application state. An expected version of 0 means absent.</summary>
    public static Operation Put(Location owner, string key, ReadOnlyMemory<byte> value, ulong? expectedVersion = null) =>
        Get(owner, key, expectedVersion) with { Kind = OperationKind.Put, Value = value };

    /// <summary>Removes an entry of application state.</summary>
    public static Operation Delete(Location owner, string key, ulong? expectedVersion = null) =>
        Get(owner, key, expectedVersion) with { Kind = OperationKind.Delete };

    /// <summary>Deletes an account that has no balance and no unsettled offer.</summary>
    public static Operation CloseAccount(ulong account) => CreateForAccount(OperationKind.CloseAccount, account);

    /// <summary>Sends assets to another account, wherever that is.</summary>
    public static Operation Transfer(ulong account, ulong toAccount, Assets assets) =>
        CreateTrade(OperationKind.Transfer, account, toAccount, new() { Give = assets });

    /// <summary>Offers <paramref name="give"/> to another account for the price <paramref name="take"/>.</summary>
    public static Operation Offer(ulong account, ulong offer, ulong toAccount, Assets give, Assets take, uint timeoutS = 600) =>
        CreateTrade(OperationKind.Offer, account, toAccount, new() { Offer = offer, Give = give, Take = take, TimeoutS = timeoutS });

    /// <summary>Accepts an offer that the account has received, if it has exactly the terms of <paramref name="acceptance"/>.</summary>
    public static Operation AcceptOffer(ulong account, ulong fromAccount, Acceptance acceptance) =>
        CreateForAccount(OperationKind.AcceptOffer, account) with { Destination = Location.Account(fromAccount), Acceptance = acceptance };

    /// <summary>Requests the refund of an offer that the account has made.</summary>
    public static Operation CancelOffer(ulong account, ulong offer) =>
        CreateForAccount(OperationKind.CancelOffer, account) with { Trade = new() { Offer = offer } };

    /// <summary>Gives the command a memo, which the feed and the history keep. It must be the last operation.</summary>
    public static Operation Memo(string text) => new() { Kind = OperationKind.Memo, Reason = text };

    private static Operation CreateForAccount(OperationKind kind, ulong account) =>
        new() { Kind = kind, Location = Location.Account(account) };

    private static Operation CreateTrade(OperationKind kind, ulong account, ulong counterparty, Trade trade) =>
        CreateForAccount(kind, account) with { Destination = Location.Account(counterparty), Trade = trade };
}

internal unsafe partial struct ZfOperation
{
    // Except in a put, the library reads `value` as a struct with pointers, so it never gets the host's bytes.
    partial void FinishConversion(in Operation input, ref Arena arena)
    {
        if (input is { Kind: OperationKind.AcceptOffer, Acceptance: Acceptance acceptance })
        {
            value = (byte*)arena.ConvertArray<Acceptance, ZfAcceptance>([acceptance]);
            value_length = (nuint)sizeof(ZfAcceptance);
        }
        else if (input.Kind != OperationKind.Put)
        {
            value = input.Trade is Trade trade ? (byte*)arena.ConvertArray<Trade, ZfTrade>([trade]) : null;
            value_length = value is null ? 0 : (nuint)sizeof(ZfTrade);
        }
    }
}
