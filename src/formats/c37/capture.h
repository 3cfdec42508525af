// Reads a capture of C37.118 traffic: a pcap or pcapng file, or just the bytes that a device sent.
#pragma once

#include "formats/file_options.h"
#include "formats/recording.h"

namespace freezeframe::formats::c37 {

// The tag that says which host a capture has a PMU from.
constexpr std::string_view host_tag = "host";

// And the TCP port that it serves there, since a terminal server has one for each device.
constexpr std::string_view port_tag = "port";

// The whole of the error for a capture that has no sign of C37.118.
constexpr std::string_view no_frames = "it has no C37.118 data frames that can be used";

// Also true of raw bytes that start in the middle of a frame.
bool is_capture(ByteSpan file);

// One recording for each PMU, named by its station, and a further one whenever its channels change.
// Frames that are damaged, repeated or wildly timed are left out, and counted in the notes.
Result<Contents> read_capture(ByteSpan file, const FileOptions& options);

// The name of a station's nth sensor: "North", then "North~2". A sensor's channels never change,
// so a device whose channels do goes on as a new one.
std::string numbered_name(const std::string& station, std::size_t number);

}  // namespace freezeframe::formats::c37
