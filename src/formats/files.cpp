#include "formats/files.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/interprocess/file_mapping.hpp>
#include <boost/interprocess/mapped_region.hpp>
#include <fstream>
#include <set>

#include "base/fail.h"
#include "formats/angle_channels.h"
#include "formats/c37/capture.h"
#include "formats/characters.h"
#include "formats/comtrade/comtrade.h"
#include "formats/csv/csv.h"
#include "formats/iec61850/capture.h"
#include "formats/packet_file.h"

namespace freezeframe::formats {
namespace {

namespace fs = std::filesystem;

// A file is mapped, so that it takes no memory of its own. A pipe has to be read.
class FileBytes {
 public:
  static Result<FileBytes> open(const fs::path& path) {
    std::ifstream stream(path, std::ios::binary);
    if (!stream)
      return fail(ErrorCode::invalid, "cannot open it: {}", std::generic_category().message(errno));
    std::error_code ignored;
    if (fs::is_directory(path, ignored)) {
      return fail(ErrorCode::invalid, "it is a folder: name the files in it");
    }
    FileBytes file;
    try {
      namespace ipc = boost::interprocess;
      if (fs::is_regular_file(path) && !fs::is_empty(path)) {
        file.mapped_ = {ipc::file_mapping(path.c_str(), ipc::read_only), ipc::read_only};
      } else {
        file.read_.assign(std::istreambuf_iterator<char>(stream), {});
      }
    } catch (const std::exception& error) {
      return fail(ErrorCode::failed, "cannot read it: {}", error.what());
    }
    return file;
  }

  std::string_view view() const {
    if (mapped_.get_size() == 0) return read_;
    return {static_cast<const char*>(mapped_.get_address()), mapped_.get_size()};
  }

 private:
  boost::interprocess::mapped_region mapped_;
  std::string read_;
};

std::string extension_of(const fs::path& path) {
  return boost::to_lower_copy(path.extension().string());
}

// The file with the same stem and this extension, in lower, upper or title case.
std::optional<fs::path> sibling(fs::path path, std::string extension) {
  const std::string upper = boost::to_upper_copy(extension);
  for (const std::string& spelling : {extension, upper, upper.substr(0, 2) + extension.substr(2)}) {
    std::error_code ignored;
    if (fs::exists(path.replace_extension(spelling), ignored)) return path;
  }
  return std::nullopt;
}

Result<> refuse_other_formats(std::string_view bytes) {
  if (bytes.starts_with("PAR1")) {
    return fail(ErrorCode::invalid,
                "it is Parquet: load it with import_table in the Python package");
  }
  if (bytes.starts_with("PK\3\4") || bytes.starts_with("\xD0\xCF\x11\xE0")) {
    return fail(ErrorCode::invalid, "it is a workbook or a zip file: save or unpack it as CSV");
  }
  if (bytes.starts_with("\x1F\x8B"))
    return fail(ErrorCode::invalid, "it is compressed: gunzip it first");
  return {};
}

Result<Contents> read_comtrade_pair(const fs::path& path, std::string_view cfg,
                                    const std::string& name, const FileOptions& options) {
  const auto dat_path = sibling(path, ".dat");
  if (!dat_path)
    return fail(ErrorCode::invalid, "there is no .dat file of the same name beside it");
  const std::string dat_name = TRY(to_utf8(dat_path->filename().string()));
  const Result<FileBytes> dat = FileBytes::open(*dat_path);
  if (!dat) return fail(dat.error().code, "{}: {}", dat_name, dat.error().message);
  return comtrade::read_pair(cfg, dat->view(), dat_name, name, options);
}

// A substation's network may carry both protocols.
Result<Contents> read_either_protocol(ByteSpan file, const FileOptions& options) {
  Result<Contents> phasors = c37::read_capture(file, options);
  if (!is_packet_capture(file)) return phasors;
  Contents all = TRY(iec61850::read_capture(file, options));
  if (phasors) {
    std::ranges::move(phasors->recordings, std::back_inserter(all.recordings));
    std::ranges::move(phasors->notes, std::back_inserter(all.notes));
    std::ranges::move(phasors->guesses, std::back_inserter(all.guesses));
    return all;
  }
  if (all.recordings.empty() && all.notes.empty()) return phasors;
  if (phasors.error().message != c37::no_frames) all.notes.push_back(phasors.error().message);
  if (!all.recordings.empty()) return all;
  return fail(ErrorCode::invalid, "it has no Sampled Values or GOOSE that can be used: {}",
              fmt::join(all.notes, "; "));
}

Result<Contents> read_capture(ByteSpan file, const FileOptions& options) {
  Contents contents = TRY(read_either_protocol(file, options));
  for (Recording& recording : contents.recordings) recording.capture.is_captured = true;
  if (options.sensor.empty()) return contents;
  for (Recording& recording : contents.recordings) {
    const bool alone = contents.recordings.size() == 1;
    recording.sensor.name = options.sensor + (alone ? "" : "/" + recording.sensor.name);
    recording.station = alone ? "" : options.sensor + "/" + recording.station;
  }
  return contents;
}

Result<Contents> read_any(const fs::path& path, FileOptions options) {
  const FileBytes file = TRY(FileBytes::open(path));
  const std::string_view bytes = file.view();
  TRY(to_utf8("", options.encoding));
  options.sensor = TRY(to_utf8(options.sensor));
  const std::string name =
      options.sensor.empty() ? TRY(to_utf8(path.stem().string())) : options.sensor;
  if (extension_of(path) == ".cfg") return read_comtrade_pair(path, bytes, name, options);
  if (extension_of(path) == ".cff") return comtrade::read_combined(bytes, name, options);
  if (c37::is_capture(as_bytes(bytes))) return read_capture(as_bytes(bytes), options);
  TRY(refuse_other_formats(bytes));
  Result<Contents> table = read_csv(bytes, name, options);
  if (!table && extension_of(path) == ".dat") {
    table.error().message += " (it was read as CSV, since no COMTRADE .cfg is beside it)";
  }
  return table;
}

bool has_garbled_name(const Recording& recording) {
  const SensorSpec& sensor = recording.sensor;
  return is_garbled(sensor.name) ||
         std::ranges::any_of(sensor.channels, is_garbled, &Channel::name) ||
         std::ranges::any_of(sensor.tags, is_garbled, &Tag::value);
}

}  // namespace

std::vector<std::string_view> FileOptions::flags() const {
  std::vector<std::string_view> given;
  for (const auto& [flag, is_given] : {std::pair("--tz", zone.has_value()),
                                       {"--scl", scl != nullptr},
                                       {"--clock-error", clock_error.has_value()},
                                       {"--separator", separator.has_value()},
                                       {"--decimal", decimal_mark.has_value()},
                                       {"--time", !time_columns.empty()},
                                       {"--time-unit", time_unit.has_value()},
                                       {"--start", start.has_value()},
                                       {"--time-base", time_base.has_value()},
                                       {"--date-order", date_order.has_value()},
                                       {"--sensor-column", !sensor_columns.empty()},
                                       {"--text", !text_columns.empty()},
                                       {"--skip", !skipped_columns.empty()},
                                       {"--fraction-digits", fraction_digits.has_value()},
                                       {"--stat-covers", stat_covers.has_value()}}) {
    if (is_given) given.emplace_back(flag);
  }
  return given;
}

std::vector<fs::path> distinct_inputs(const std::vector<std::string>& paths) {
  std::vector<fs::path> inputs;
  std::set<fs::path> seen;
  for (fs::path path : paths) {
    const std::string extension = extension_of(path);
    std::error_code ignored;
    if ((extension == ".dat" || extension == ".hdr" || extension == ".inf") &&
        fs::exists(path, ignored)) {
      path = sibling(path, ".cfg").value_or(path);
    }
    if (seen.insert(path.lexically_normal()).second) inputs.push_back(path);
  }
  return inputs;
}

Result<Contents> read_file(const fs::path& path, const FileOptions& options) {
  const std::string origin = TRY(to_utf8(path.string()));
  Result<Contents> contents = read_any(path, options);
  if (!contents) return fail(contents.error().code, "{}: {}", origin, contents.error().message);
  if (std::ranges::any_of(contents->recordings, has_garbled_name) &&
      std::ranges::count(contents->notes, garbled_note) == 0)
    contents->notes.emplace_back(garbled_note);
  settle_angles(contents->recordings, options.angles, contents->notes);
  for (const std::string_view flag : options.flags()) {
    if (std::ranges::count(contents->flags_used, flag) > 0) continue;
    contents->notes.push_back(fmt::format(
        "{} is not applied, since the file says that itself or has no use for it", flag));
  }
  for (Recording& recording : contents->recordings) recording.origin = origin;
  for (std::string& note : contents->notes) note.insert(0, origin + ": ");
  for (Guess& guess : contents->guesses) {
    for (std::string* text : {&guess.note, &guess.question}) text->insert(0, origin + ": ");
  }
  return contents;
}

}  // namespace freezeframe::formats
