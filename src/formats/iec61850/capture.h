// Reads the Sampled Values and GOOSE in a pcap or pcapng file.
#pragma once

#include "formats/file_options.h"
#include "formats/recording.h"

namespace freezeframe::formats::iec61850 {

// One recording for each stream, named by its svID or gocbRef. What is left out is in the notes. If
// the file has no such frame, there are neither recordings nor notes.
Result<Contents> read_capture(ByteSpan file, const FileOptions& options);

}  // namespace freezeframe::formats::iec61850
