//! Generates the imports, and two methods per function: `TryName` returns the status, `Name` throws.

use std::collections::BTreeMap;

use cbindgen::ir::{Function, FunctionArgument, Type};
use heck::{ToLowerCamelCase, ToSnakeCase, ToUpperCamelCase};

use super::model::{Abi, format_summary, get_pointee, is_size, is_string};

pub fn generate_methods(abi: Abi, handwritten_code: &str) -> BTreeMap<String, String> {
    let mut files = BTreeMap::<String, String>::new();
    for function in &abi.0.functions {
        *files.entry("NativeMethods".to_owned()).or_default() += &generate_import(abi, function);
        if !handwritten_code.contains(&format!("NativeMethods.{}(", function.path.name())) {
            let method = Method::new(abi, function);
            *files.entry(method.get_owner()).or_default() += &method.format_declarations(function);
        }
    }
    for (name, members) in &mut files {
        let keywords = match name.as_str() {
            "NativeMethods" => "internal static unsafe partial class",
            _ if handwritten_code.contains(&format!("partial class {name}")) => {
                "unsafe partial class"
            }
            _ => "unsafe partial struct",
        };
        *members = format!("{keywords} {name}\n{{\n{members}}}");
    }
    files
}

fn get_name(argument: &FunctionArgument) -> String {
    argument
        .name
        .as_ref()
        .expect("each parameter has a name")
        .to_lower_camel_case()
}

fn generate_import(abi: Abi, function: &Function) -> String {
    let parameters = function.args.iter().map(|argument| {
        format!(
            "{} {}",
            abi.format_native_type(&argument.ty),
            get_name(argument)
        )
    });
    format!(
        "[DllImport(LibraryName, ExactSpelling = true)]\ninternal static extern {} {}({});\n\n",
        abi.format_native_type(&function.ret),
        function.path.name(),
        Vec::from_iter(parameters).join(", ")
    )
}

/// The last parameter of a function, through which it returns a value.
struct Output {
    name: String,
    public_type: String,
    native_type: String,
    /// Converts the variable `output` to the public type.
    expression: String,
    is_handle: bool,
    /// Whether the value points into the memory of the receiver.
    has_spans: bool,
}

#[derive(Default)]
struct Method {
    receiver: Option<String>,
    /// The type and name of each input.
    parameters: Vec<(String, String)>,
    native_arguments: Vec<String>,
    preparations: String,
    fixed_statements: String,
    output: Option<Output>,
}

impl Method {
    fn new(abi: Abi, function: &Function) -> Self {
        let mut method = Self::default();
        let mut arguments = &function.args[..];
        while let [argument, rest @ ..] = arguments {
            let (name, ty) = (get_name(argument), &argument.ty);
            let is_array =
                |ty| get_pointee(ty).is_some() && !is_string(ty) && abi.find_handle(ty).is_none();
            let array_count = arguments
                .iter()
                .take_while(|argument| is_array(&argument.ty))
                .count();
            if array_count > 0
                && arguments
                    .get(array_count)
                    .is_some_and(|length| is_size(&length.ty))
            {
                method.add_arrays(abi, &arguments[..array_count]);
                arguments = &arguments[array_count + 1..];
                continue;
            }
            match get_pointee(ty) {
                _ if method.native_arguments.is_empty() && abi.find_handle(ty).is_some() => {
                    method.receiver = abi.find_handle(ty);
                    method.preparations += "using var lease = _handle.Acquire();\n";
                    method.native_arguments.push("lease.Pointer".to_owned());
                }
                Some((pointee, false)) if rest.is_empty() => method.set_output(abi, name, pointee),
                _ => method.add_value(abi, name, ty),
            }
            arguments = rest;
        }
        method
    }

    fn add_value(&mut self, abi: Abi, name: String, ty: &Type) {
        let (public_type, native_argument) = match get_pointee(ty) {
            _ if is_string(ty) => ("string".to_owned(), format!("arena.CopyString({name})")),
            _ if is_size(ty) => ("int".to_owned(), format!("checked((nuint){name})")),
            Some((pointee, true)) => (
                format!("{}?", abi.format_public_type(pointee)),
                format!("arena.CopyOptional({name})"),
            ),
            _ => (abi.format_public_type(ty), name.clone()),
        };
        self.parameters.push((public_type, name));
        self.native_arguments.push(native_argument);
    }

    /// Adds `arrays`, and the length that they share.
    fn add_arrays(&mut self, abi: Abi, arrays: &[FunctionArgument]) {
        let first_name = get_name(&arrays[0]);
        for array in arrays {
            let (element, is_const) = get_pointee(&array.ty).expect("an array is a pointer");
            let (name, public_type, native_type) = (
                get_name(array),
                abi.format_public_type(element),
                abi.format_native_type(element),
            );
            if name != first_name {
                self.preparations += &format!(
                    "ArgumentOutOfRangeException.ThrowIfNotEqual({name}.Length, {first_name}.Length);\n"
                );
            }
            if abi.needs_conversion(element) {
                self.native_arguments.push(format!(
                    "arena.ConvertArray<{public_type}, {native_type}>({name})"
                ));
            } else {
                self.fixed_statements +=
                    &format!("fixed ({native_type}* {name}Pointer = {name})\n");
                self.native_arguments.push(format!("{name}Pointer"));
            }
            let span_type = if is_const { "ReadOnlySpan" } else { "Span" };
            self.parameters
                .push((format!("scoped {span_type}<{public_type}>"), name));
        }
        self.native_arguments
            .push(format!("(nuint){first_name}.Length"));
    }

    fn set_output(&mut self, abi: Abi, name: String, ty: &Type) {
        let handle = abi.find_handle(ty);
        let (public_type, expression) = match &handle {
            Some(handle) => (handle.clone(), format!("new {handle}(output)")),
            None if is_size(ty) => ("int".to_owned(), "checked((int)output)".to_owned()),
            None if abi.needs_conversion(ty) => {
                (abi.format_public_type(ty), "output.ToView()".to_owned())
            }
            None => (abi.format_public_type(ty), "output".to_owned()),
        };
        self.native_arguments.push("&output".to_owned());
        self.output = Some(Output {
            name,
            public_type,
            native_type: abi.format_native_type(ty),
            expression,
            is_handle: handle.is_some(),
            has_spans: handle.is_none() && abi.needs_conversion(ty),
        });
    }

    /// A function without a receiver is a static method of the handle type that it returns.
    fn get_owner(&self) -> String {
        let created_type = self
            .output
            .as_ref()
            .filter(|output| output.is_handle)
            .map(|output| &output.public_type);
        self.receiver
            .as_ref()
            .or(created_type)
            .map_or("Library", String::as_str)
            .to_owned()
    }

    fn format_declarations(&self, function: &Function) -> String {
        let name = &function.path.name()["zf_".len()..];
        let name = name
            .trim_start_matches(&format!("{}_", self.get_owner().to_snake_case()))
            .to_upper_camel_case();
        let modifiers = if self.receiver.is_some() {
            "public"
        } else {
            "public static"
        };
        let mut parameters: Vec<_> = self
            .parameters
            .iter()
            .map(|(ty, name)| format!("{ty} {name}"))
            .collect();
        let mut arguments: Vec<_> = self
            .parameters
            .iter()
            .map(|(_, name)| name.as_str())
            .collect();
        let input_parameters = parameters.join(", ");
        let (mut return_type, mut return_statement) = ("void", "");
        if let Some(output) = &self.output {
            parameters.push(format!("out {} {}", output.public_type, output.name));
            arguments.push("out var output");
            (return_type, return_statement) = (&output.public_type, "return output;\n");
        }
        format!(
            "{summary}{modifiers} {return_type} {name}({input_parameters})
            {{
            Try{name}({arguments}).ThrowIfFailed();
            {return_statement}}}

            /// <summary>Like <see cref=\"{name}\"/>, but returns the status instead of throwing it.</summary>
            {modifiers} Status Try{name}({parameters})
            {{
            {body}}}\n\n",
            summary = format_summary(&function.documentation),
            arguments = arguments.join(", "),
            parameters = parameters.join(", "),
            body = self.format_body(function.path.name()),
        )
    }

    fn format_body(&self, function_name: &str) -> String {
        let call = format!(
            "NativeMethods.{function_name}({})",
            self.native_arguments.join(", ")
        );
        let statements = match &self.output {
            None => format!("return {call};\n"),
            Some(Output {
                name,
                native_type,
                expression,
                has_spans,
                ..
            }) => format!(
                "{native_type} output;
                Status status = {call};
                {span_statement}{name} = status == Status.Ok ? {expression} : default!;
                return status;\n",
                span_statement = if *has_spans {
                    "lease.RecordSpan(status);\n"
                } else {
                    ""
                },
            ),
        };
        let mut body = self.preparations.clone();
        if call.contains("arena.") {
            body += "using var arena = new Arena(stackalloc byte[Arena.StackByteCount]);\n";
        }
        match self.fixed_statements.as_str() {
            "" => body + &statements,
            fixed_statements => format!("{body}{fixed_statements}{{\n{statements}}}\n"),
        }
    }
}
