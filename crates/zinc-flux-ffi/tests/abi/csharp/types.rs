//! Generates enumerations, constants and structs.

use std::collections::BTreeMap;

use cbindgen::ir::{Field, ItemContainer, Struct};
use heck::ToUpperCamelCase;

use super::model::{
    Abi, format_item_name, format_literal, format_summary, get_pointee, is_size, is_string,
};

const HANDWRITTEN_STRUCTS: [&str; 1] = ["ZfCommandKey"];

pub fn generate_types(abi: Abi) -> BTreeMap<String, String> {
    let mut files = BTreeMap::from([(
        "Enums".to_owned(),
        generate_enums(abi) + &generate_constants(abi),
    )]);
    for item in abi.iter_structs() {
        let (file_name, code) = match abi.has_pointer(item) {
            _ if HANDWRITTEN_STRUCTS.contains(&item.export_name.as_str()) => continue,
            false => ("Values", generate_value_struct(abi, item)),
            true if abi.is_view(item) => ("Views", generate_view(abi, item)),
            true => ("Inputs", generate_input_struct(abi, item)),
        };
        *files.entry(file_name.to_owned()).or_default() += &code;
    }
    files
}

fn generate_enums(abi: Abi) -> String {
    let mut code = String::new();
    for item in &abi.0.items {
        let ItemContainer::Enum(item) = item else {
            continue;
        };
        let (summary, name) = (
            format_summary(&item.documentation),
            format_item_name(&item.export_name),
        );
        code += &format!("{summary}public enum {name} : uint\n{{\n");
        for variant in &item.variants {
            let value = format_literal(
                variant
                    .discriminant
                    .as_ref()
                    .expect("each variant has a value"),
            );
            let variant_name = &variant.export_name.to_upper_camel_case()[item.export_name.len()..];
            code += &format!(
                "{}{variant_name} = {value},\n",
                format_summary(&variant.documentation)
            );
        }
        code += "}\n\n";
    }
    code
}

/// Returns `ZF_LOCATION_` for a field that is documented as "A `ZF_LOCATION_` constant".
fn find_constant_prefix(field: &Field) -> Option<&str> {
    let line = field.documentation.doc_comment.first()?;
    Some(line.strip_prefix(" A `")?.split_once("` constant")?.0)
}

fn format_kind_name(constant_prefix: &str) -> String {
    format!("{}Kind", format_item_name(constant_prefix))
}

/// Makes an enumeration of the constants that a field accepts, and a class of the others.
fn generate_constants(abi: Abi) -> String {
    let mut members_by_declaration = BTreeMap::<_, String>::new();
    for constant in &abi.0.constants {
        let (c_name, value) = (&constant.export_name, format_literal(&constant.value));
        let fields = abi.iter_structs().flat_map(|item| &item.fields);
        let (declaration, member) = match fields
            .filter_map(find_constant_prefix)
            .find(|prefix| c_name.starts_with(prefix))
        {
            Some(prefix) => (
                format!("public enum {} : uint", format_kind_name(prefix)),
                format!(
                    "{} = {value},\n",
                    c_name[prefix.len()..].to_upper_camel_case()
                ),
            ),
            None => {
                let (ty, name) = (
                    abi.format_public_type(&constant.ty),
                    format_item_name(c_name),
                );
                (
                    "public static class Constants".to_owned(),
                    format!("public const {ty} {name} = {value};\n"),
                )
            }
        };
        *members_by_declaration.entry(declaration).or_default() +=
            &(format_summary(&constant.documentation) + &member);
    }
    let declarations = members_by_declaration.into_iter();
    declarations
        .map(|(declaration, members)| format!("{declaration}\n{{\n{members}}}\n\n"))
        .collect()
}

fn format_property(field: &Field, ty: &str, accessors: &str) -> String {
    let (summary, name) = (
        format_summary(&field.documentation),
        field.name.to_upper_camel_case(),
    );
    format!("{summary}public {ty} {name} {{ {accessors} }}\n")
}

fn format_public_struct(item: &Struct, keywords: &str, properties: &str) -> String {
    let (summary, name) = (
        format_summary(&item.documentation),
        format_item_name(&item.export_name),
    );
    format!("{summary}public readonly {keywords} {name}\n{{\n{properties}}}\n\n")
}

fn format_native_struct(abi: Abi, item: &Struct, interface: &str, conversion: &str) -> String {
    let fields: String = (item.fields.iter())
        .map(|field| {
            format!(
                "public {} {};\n",
                abi.format_native_type(&field.ty),
                field.name
            )
        })
        .collect();
    format!(
        "[StructLayout(LayoutKind.Sequential)]
        internal unsafe partial struct {}{interface}\n{{\n{fields}\n{conversion};\n}}\n\n",
        item.export_name
    )
}

/// A struct without pointers has the layout of the C struct, and crosses the ABI as it is.
fn generate_value_struct(abi: Abi, item: &Struct) -> String {
    let properties: String = (item.fields.iter())
        .map(|field| format_property(field, &format_field_type(abi, field), "get; init;"))
        .collect();
    format_public_struct(item, "partial record struct", &properties)
}

fn format_field_type(abi: Abi, field: &Field) -> String {
    find_constant_prefix(field).map_or_else(|| abi.format_public_type(&field.ty), format_kind_name)
}

fn generate_view(abi: Abi, item: &Struct) -> String {
    let (mut properties, mut initializers, mut last_value) =
        (String::new(), String::new(), String::new());
    for (index, field) in item
        .fields
        .iter()
        .enumerate()
        .filter(|(_, field)| !is_size(&field.ty))
    {
        let ty;
        (ty, last_value) = match get_pointee(&field.ty) {
            None if abi.needs_conversion(&field.ty) => (
                abi.format_public_type(&field.ty),
                format!("{}.ToView()", field.name),
            ),
            None => (abi.format_public_type(&field.ty), field.name.clone()),
            Some((element, _)) => {
                let mut candidates = item
                    .fields
                    .get(index + 1)
                    .into_iter()
                    .chain(item.fields[..index].iter().rev());
                let length = candidates
                    .find(|field| is_size(&field.ty))
                    .expect("each array of a view has a length");
                (
                    format!("ReadOnlySpan<{}>", abi.format_public_type(element)),
                    format!("new({}, checked((int){}))", field.name, length.name),
                )
            }
        };
        properties += &format_property(field, &ty, "get; internal init;");
        initializers += &format!("{} = {last_value},\n", field.name.to_upper_camel_case());
    }
    if let Some(span_type) = abi.find_span_type(item) {
        return format_native_struct(
            abi,
            item,
            "",
            &format!("public readonly {span_type} ToView() => {last_value}"),
        );
    }
    let name = format_item_name(&item.export_name);
    let conversion = format!("public readonly {name} ToView() => new()\n{{\n{initializers}}}");
    format_public_struct(item, "ref struct", &properties)
        + &format_native_struct(abi, item, "", &conversion)
}

fn generate_input_struct(abi: Abi, item: &Struct) -> String {
    let (mut properties, mut initializers, mut preceding_array) =
        (String::new(), String::new(), None);
    for field in &item.fields {
        let input = format!("input.{}", field.name.to_upper_camel_case());
        if let Some(array) = preceding_array.take().filter(|_| is_size(&field.ty)) {
            initializers += &format!("{} = (nuint){array}.Length,\n", field.name);
            continue;
        }
        let native_type = abi.format_native_type(&field.ty);
        let (ty, value) = match get_pointee(&field.ty) {
            _ if is_string(&field.ty) => {
                ("string?".to_owned(), format!("arena.CopyString({input})"))
            }
            Some((element, _)) => {
                let ty = abi.format_public_type(element);
                let value = match abi.needs_conversion(element) {
                    true => format!(
                        "arena.ConvertArray<{ty}, {}>({input}.Span)",
                        abi.format_native_type(element)
                    ),
                    false => format!("arena.CopyArray({input}.Span)"),
                };
                preceding_array = Some(input);
                (format!("ReadOnlyMemory<{ty}>"), value)
            }
            None if abi.needs_conversion(&field.ty) => (
                abi.format_public_type(&field.ty),
                format!("{native_type}.Convert({input}, ref arena)"),
            ),
            None if find_constant_prefix(field).is_some() => (
                format_field_type(abi, field),
                format!("({native_type}){input}"),
            ),
            None => (native_type, input),
        };
        properties += &format_property(field, &ty, "get; init;");
        initializers += &format!("{} = {value},\n", field.name);
    }
    let (native_name, name) = (&item.export_name, format_item_name(&item.export_name));
    let conversion = format!(
        "public static {native_name} Convert(in {name} input, ref Arena arena)
        {{
        {native_name} output = new()\n{{\n{initializers}}};
        output.FinishConversion(input, ref arena);
        return output;
        }}

        partial void FinishConversion(in {name} input, ref Arena arena)"
    );
    format_public_struct(item, "partial record struct", &properties)
        + &format_native_struct(
            abi,
            item,
            &format!(" : INativeInput<{name}, {native_name}>"),
            &conversion,
        )
}
