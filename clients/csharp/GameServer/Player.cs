using ZincFlux;

namespace GameServer;

/// <summary>Moves one unit per command from a cell of region 0 to an account, without blocking the loop.</summary>
internal sealed class Player(Node node, ulong account) : IDisposable
{
    private Command _command = new()
    {
        Caller = "game-server",
        Operations = new[] { Operation.Move(Location.Cell(0), Location.Account(account), LakePhysics.Water, 1) },
    };
    private Reply? _reply;
    private ulong _collectedUnits;

    public void RunFrame()
    {
        Status status = _reply?.TryWait(timeoutMs: 0) ?? Status.Ok;
        if (status == Status.Pending)
        {
            return;
        }
        if (_reply is Reply reply && status != Status.Unavailable)
        {
            status.ThrowIfFailed();
            status = reply.TryCheckApplied(commandIndex: 0);
            if (status == Status.Ok)
            {
                Console.WriteLine($"collected {++_collectedUnits}");
            }
        }
        // If the request or its command is unavailable, the outcome is unknown: keep the key.
        if (status != Status.Unavailable)
        {
            _command = _command with { Key = node.GenerateCommandKey() };
        }
        _reply?.Dispose();
        _reply = node.SubmitCommands(region: 0, [_command]);
    }

    public void Dispose() => _reply?.Dispose();
}
