//! The C# names of the ABI's items and types.

use cbindgen::ir::{Documentation, IntKind, ItemContainer, Literal, PrimitiveType, Struct, Type};
use heck::ToUpperCamelCase;

#[derive(Clone, Copy)]
pub struct Abi<'a>(pub &'a cbindgen::Bindings);

impl<'a> Abi<'a> {
    pub fn iter_structs(self) -> impl Iterator<Item = &'a Struct> {
        self.0.items.iter().filter_map(|item| match item {
            ItemContainer::Struct(item) => Some(item),
            _ => None,
        })
    }

    fn find_struct(self, ty: &Type) -> Option<&'a Struct> {
        let Type::Path(path) = ty else { return None };
        self.iter_structs()
            .find(|item| item.export_name == path.export_name())
    }

    /// Returns the name of the handle type that `ty` points to.
    pub fn find_handle(self, ty: &Type) -> Option<String> {
        let Type::Path(path) = get_pointee(ty)?.0 else {
            return None;
        };
        let is_opaque = self.0.items.iter().any(|item| {
            matches!(item, ItemContainer::OpaqueItem(item) if item.export_name == path.export_name())
        });
        is_opaque.then(|| format_item_name(path.export_name()))
    }

    /// Returns whether `ty` has a native layout besides its public type, because it holds a pointer.
    pub fn needs_conversion(self, ty: &Type) -> bool {
        self.find_struct(ty)
            .is_some_and(|item| self.has_pointer(item))
    }

    pub fn has_pointer(self, item: &Struct) -> bool {
        let mut types = item.fields.iter().map(|field| &field.ty);
        types.any(|ty| get_pointee(ty).is_some() || self.needs_conversion(ty))
    }

    /// Returns whether a function writes `item` as its result.
    pub fn is_view(self, item: &Struct) -> bool {
        let mut arguments = self.0.functions.iter().flat_map(|function| &function.args);
        arguments.any(|argument| {
            matches!(get_pointee(&argument.ty), Some((Type::Path(path), false)) if path.export_name() == item.export_name)
        })
    }

    pub fn format_native_type(self, ty: &Type) -> String {
        match (ty, get_pointee(ty)) {
            _ if self.find_handle(ty).is_some() => "nint".to_owned(),
            (_, Some((pointee, _))) => format!("{}*", self.format_native_type(pointee)),
            (Type::Path(path), _) if self.needs_conversion(ty) => path.export_name().to_owned(),
            _ => self.format_public_type(ty),
        }
    }

    pub fn format_public_type(self, ty: &Type) -> String {
        match ty {
            Type::Path(path) => (self
                .find_struct(ty)
                .and_then(|item| self.find_span_type(item)))
            .unwrap_or_else(|| format_item_name(path.export_name())),
            Type::Primitive(primitive) => format_primitive(primitive).to_owned(),
            _ => panic!("the type {ty:?} has no C# equivalent; write its wrapper by hand"),
        }
    }

    /// Returns the span that replaces a view of one array.
    pub fn find_span_type(self, item: &Struct) -> Option<String> {
        let [array, length] = &item.fields[..] else {
            return None;
        };
        let (element, _) =
            get_pointee(&array.ty).filter(|_| self.is_view(item) && is_size(&length.ty))?;
        Some(format!(
            "ReadOnlySpan<{}>",
            self.format_public_type(element)
        ))
    }
}

/// Returns the target of a pointer, and whether it is constant.
pub fn get_pointee(ty: &Type) -> Option<(&Type, bool)> {
    match ty {
        Type::Ptr { ty, is_const, .. } => Some((ty, *is_const)),
        _ => None,
    }
}

pub fn is_string(ty: &Type) -> bool {
    matches!(
        get_pointee(ty),
        Some((Type::Primitive(PrimitiveType::Char), true))
    )
}

pub fn is_size(ty: &Type) -> bool {
    matches!(ty, Type::Primitive(primitive) if format_primitive(primitive) == "nuint")
}

fn format_primitive(primitive: &PrimitiveType) -> &'static str {
    match *primitive {
        PrimitiveType::Void => "void",
        PrimitiveType::Bool => "bool",
        PrimitiveType::Char => "byte",
        PrimitiveType::Float => "float",
        PrimitiveType::Double => "double",
        PrimitiveType::Integer { kind, signed, .. } => {
            let names = match kind {
                IntKind::B8 => ["byte", "sbyte"],
                IntKind::B16 => ["ushort", "short"],
                IntKind::B32 => ["uint", "int"],
                IntKind::B64 => ["ulong", "long"],
                IntKind::Size | IntKind::SizeT => ["nuint", "nint"],
                _ => panic!("the width of {kind:?} depends on the platform"),
            };
            names[usize::from(signed)]
        }
        _ => panic!("the type {primitive:?} has no C# equivalent"),
    }
}

pub fn format_item_name(c_name: &str) -> String {
    match c_name {
        "ZfEvent" => "HostEvent".to_owned(),
        _ => c_name["Zf".len()..].to_upper_camel_case(),
    }
}

pub fn format_literal(literal: &Literal) -> String {
    match literal {
        Literal::Expr(text) => text.clone(),
        Literal::BinOp { left, op, right } => {
            format!("{} {op} {}", format_literal(left), format_literal(right))
        }
        _ => panic!("the literal {literal:?} has no C# equivalent"),
    }
}

/// Returns the lines of an XML comment, each with a line break.
pub fn format_summary(documentation: &Documentation) -> String {
    if documentation.doc_comment.is_empty() {
        return String::new();
    }
    let text = documentation
        .doc_comment
        .join("\n///")
        .replace('&', "&amp;")
        .replace('<', "&lt;");
    let parts = text
        .trim()
        .split('`')
        .enumerate()
        .map(|(index, part)| match index % 2 {
            0 => part.to_owned(),
            _ => format!("<c>{part}</c>"),
        });
    format!("/// <summary>{}</summary>\n", parts.collect::<String>())
}
