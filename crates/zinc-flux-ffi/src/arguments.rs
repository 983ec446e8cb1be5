//! Converts the host's pointers to references.
//!
//! Invariant: NULL, a misaligned array and invalid UTF-8 are errors that name the parameter.

use std::ffi::{CStr, c_char};
use std::ptr::NonNull;

use crate::status::{CallResult, Failure};

pub fn require_pointer<T>(parameter: &str, pointer: Option<T>) -> CallResult<T> {
    pointer.ok_or_else(|| Failure::from_invalid(format!("{parameter} is NULL")))
}

fn check_array<T>(parameter: &str, pointer: *mut T, length: usize) -> CallResult<NonNull<[T]>> {
    let pointer = match length {
        0 => NonNull::dangling(),
        _ => require_pointer(parameter, NonNull::new(pointer))?,
    };
    if !pointer.is_aligned() || length > isize::MAX as usize / size_of::<T>() {
        return Err(Failure::from_invalid(format!(
            "{parameter} at {pointer:p} is not an aligned array of {length} elements"
        )));
    }
    Ok(NonNull::slice_from_raw_parts(pointer, length))
}

/// `pointer` must be NULL or readable for `length` elements during `'a`.
pub unsafe fn borrow_array<'a, T>(
    parameter: &str,
    pointer: *const T,
    length: usize,
) -> CallResult<&'a [T]> {
    // SAFETY: `check_array` checks the address and the size, and the caller guarantees the rest.
    Ok(unsafe { check_array(parameter, pointer.cast_mut(), length)?.as_ref() })
}

/// `pointer` must be NULL or exclusively writable for `length` elements during `'a`.
pub unsafe fn borrow_array_mut<'a, T>(
    parameter: &str,
    pointer: *mut T,
    length: usize,
) -> CallResult<&'a mut [T]> {
    // SAFETY: `check_array` checks the address and the size, and the caller guarantees the rest.
    Ok(unsafe { check_array(parameter, pointer, length)?.as_mut() })
}

/// Fails if the `length` elements at `pointer` overlap `other`. `parameters` names both.
pub fn check_disjoint<T, U>(
    parameters: [&str; 2],
    pointer: *const T,
    length: usize,
    other: &[U],
) -> CallResult {
    let other = other.as_ptr_range();
    let end = pointer.wrapping_add(length);
    if pointer.addr() < other.end.addr() && other.start.addr() < end.addr() {
        return Err(Failure::from_invalid(parameters.join(" overlaps ")));
    }
    Ok(())
}

/// Borrows an input and an output array of equal `length`, which must not overlap.
pub unsafe fn borrow_array_pair<'a, T, U>(
    parameters: [&str; 2],
    input: *const T,
    output: *mut U,
    length: usize,
) -> CallResult<(&'a [T], &'a mut [U])> {
    // SAFETY: the caller guarantees both arrays, and `output` is borrowed only if it is disjoint.
    unsafe {
        let input = borrow_array(parameters[0], input, length)?;
        check_disjoint(parameters, output, length, input)?;
        Ok((input, borrow_array_mut(parameters[1], output, length)?))
    }
}

/// `pointer` must be NULL or a NUL-terminated string during `'a`.
pub unsafe fn borrow_text<'a>(parameter: &str, pointer: *const c_char) -> CallResult<&'a str> {
    require_pointer(parameter, NonNull::new(pointer.cast_mut()))?;
    // SAFETY: `pointer` is not NULL, and the caller guarantees the rest.
    let text = unsafe { CStr::from_ptr(pointer) };
    text.to_str()
        .map_err(|error| Failure::from_invalid(format!("{parameter} {text:?}: {error}")))
}
