//! Replaces the part of the `protobuf-build` crate that the build script of `raft-proto` calls.
//!
//! The original runs `protoc`, and panics unless `$PROTOC` is unset or has major version 3. This
//! one parses the schema in Rust, so the build depends on no installed program.

use std::path::PathBuf;
use std::{env, fs};

/// Generates `$OUT_DIR/protos` from `eraftpb.proto`.
#[derive(Default)]
pub struct Builder {
    schema_directory: PathBuf,
}

impl Builder {
    /// Returns a builder without a schema directory.
    pub fn new() -> Self {
        Self::default()
    }

    /// Sets the directory of `eraftpb.proto`.
    pub fn search_dir_for_protos(&mut self, directory: &str) -> &mut Self {
        self.schema_directory = directory.into();
        self
    }

    /// Has no effect, because the parser contains the schema's only import.
    pub fn includes(&mut self, _directories: &[String]) -> &mut Self {
        self
    }

    /// Has no effect, because the parser contains these files.
    pub fn include_google_protos(&mut self) -> &mut Self {
        self
    }

    /// Writes the module and its `mod.rs`.
    pub fn generate(&self) {
        let output_directory =
            PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets OUT_DIR")).join("protos");
        fs::create_dir_all(&output_directory).expect("OUT_DIR is writable");
        protobuf_codegen_pure::Codegen::new()
            .include(&self.schema_directory)
            .input(self.schema_directory.join("eraftpb.proto"))
            .out_dir(&output_directory)
            .run()
            .expect("eraftpb.proto is valid");
        fs::write(output_directory.join("mod.rs"), "pub mod eraftpb;\n")
            .expect("OUT_DIR is writable");
    }
}
