// The page that gives the COMTRADE files of `export`, as one ZIP archive.
#include <fmt/format.h>

#include "export/comtrade_files.h"
#include "export/zip.h"
#include "frontend/doubt_notice.h"
#include "frontend/span_start.h"
#include "web/notice_headers.h"
#include "web/routes.h"

namespace freezeframe::web {
namespace {

// An export is made in memory, where it takes about three times the size of its records.
constexpr std::size_t record_bytes_max = 64 << 20;

Result<Files> files_of(const Read& read, double line_frequency) {
  std::size_t bytes = 0;
  const auto check_size = [&](const CatalogView&, const Records& page) -> Result<> {
    bytes += page.values.size() + page.size() * sizeof(SensorTime);
    if (bytes <= record_bytes_max) return {};
    return fail(ErrorCode::usage,
                "a download may have {} MiB of records: choose less, or use `freezeframe export`",
                record_bytes_max >> 20U);
  };
  const Instant to = read.instants[1];
  const Instant from = TRY(start_to_export(*read.reader, read.instants[0], to, read.options));
  const Excerpt excerpt = TRY(read_excerpt(*read.reader, from, to, read.options, check_size));
  Files files;
  Output output(files);
  std::string lacks;
  for (const ExportedSensor& sensor : TRY(write_comtrade(excerpt, line_frequency, "", output))) {
    if (sensor.file.empty())
      lacks += fmt::format("no file for {}: {}\r\n", sensor.part->sensor->name,
                           fmt::join(sensor.notes, "; "));
  }
  if (!lacks.empty()) files["missing.txt"] = lacks;
  // A browser shows no header.
  const std::string doubt = find_doubt_notice(*read.reader, read.instants, read.options).text();
  if (!doubt.empty()) files["in_doubt.txt"] = doubt + "\r\n";
  return files;
}

}  // namespace

Result<> serve_export(Call& call) {
  if (call.query.has("format") || call.query.has("counts"))
    return fail(ErrorCode::usage, "an export takes neither `format` nor `counts`");
  const unsigned line_frequency = TRY(call.query.take_number("line_frequency")).value_or(0);
  if (call.query.has("allow_lost"))
    return fail(ErrorCode::usage, "an export is whole, so it takes no `allow_lost`");
  const Read read = TRY(call.take_read(Shape::rows, {"t0", "t1"}));
  const Allowance::Share turn = TRY(call.site.exports_in_progress.take(call.response.guest_name));
  const Files files = TRY(files_of(read, line_frequency));
  TRY(add_span_headers(read, call.response));
  call.response.type = "application/zip";
  return write_zip(files, std::bind_front(&Response::write, &call.response));
}

}  // namespace freezeframe::web
