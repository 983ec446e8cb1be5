using System.Runtime.CompilerServices;

namespace Tests;

internal static class Assert
{
    public static void Equal<T>(T expected, T actual, [CallerArgumentExpression(nameof(actual))] string expression = "")
    {
        if (!EqualityComparer<T>.Default.Equals(expected, actual))
        {
            throw new InvalidOperationException($"{expression} is {actual}; expected {expected}");
        }
    }

    public static T Throws<T>(Action action, [CallerArgumentExpression(nameof(action))] string expression = "")
        where T : Exception
    {
        try
        {
            action();
        }
        catch (T error)
        {
            return error;
        }
        throw new InvalidOperationException($"{expression} did not throw {typeof(T).Name}");
    }
}
