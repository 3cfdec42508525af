#include "devices/entry_file.h"

#include "base/codec.h"
#include "devices/timing.h"
#include "formats/characters.h"
#include "runtime/files/whole_file.h"
#include "runtime/monitoring/log.h"

namespace freezeframe::devices {

std::optional<EntryFile> EntryFile::take_up(const std::filesystem::path& path, Now now,
                                            const Take& take) {
  std::optional<RunFile> locked = RunFile::take_up(path);
  if (!locked) return std::nullopt;
  const Result<std::string> text = read_whole_file(path, SIZE_MAX);
  if (!text) {
    log_event(Level::error, "spool_failed", {{"why", text.error().message}});
    return std::nullopt;
  }
  EntryFile file(path.parent_path(), {});
  file.file_ = std::move(*locked);
  file.written_ = file.synced_ = text->size();
  for (codec::Reader reader(formats::as_bytes(*text)); !reader.at_end();) {
    const std::size_t left = reader.left();
    const auto sum = reader.next<std::uint64_t>();
    const ByteSpan entry = reader.take(reader.next<std::uint32_t>());
    const auto arrival = reader.ok() && checksum(entry) == sum ? take(entry) : std::nullopt;
    if (arrival) {
      file.note_arrival(*arrival, now);
      continue;
    }
    log_event(
        Level::warning, "waiting_records_lost",
        {{"file", path}, {"why", fmt::format("its last {} bytes are torn or damaged", left)}});
    file.damaged_ = true;
    // Its first records may have waited long for it, as on a full disk.
    file.note_arrival(file.file_.made_at() - timing::handed_over_after, now);
    break;
  }
  return file;
}

void EntryFile::note_arrival(Instant arrival, Now now) {
  if (arrival == end_of_time) return;
  first_arrival_ = {std::min(first_arrival_.wall, arrival),
                    std::min(first_arrival_.steady, now.steady - (now.wall - arrival))};
}

void EntryFile::add(ByteSpan entry, Instant first_arrival, Now now) {
  codec::Writer writer(unwritten_);
  writer.put(checksum(entry));
  writer.put(static_cast<std::uint32_t>(entry.size()));
  unwritten_.insert(unwritten_.end(), entry.begin(), entry.end());
  note_arrival(first_arrival, now);
}

Result<> EntryFile::write() {
  if (unwritten_.empty()) return {};
  if (!file_.descriptor) file_ = TRY(RunFile::create(folder_, extension_));
  while (!unwritten_.empty()) {
    const ssize_t written = ::write(file_.descriptor.get(), unwritten_.data(), unwritten_.size());
    if (written < 0) return fail_errno("write", file_.path.string());
    unwritten_.erase(unwritten_.begin(), unwritten_.begin() + written);
    written_ += written;
  }
  if (::fdatasync(file_.descriptor.get()) != 0) {
    torn_ = true;
    return fail_errno("sync", file_.path.string());
  }
  synced_ = written_;
  return {};
}

Instant EntryFile::heard_after(Now now) const {
  if (first_arrival_.steady == never) return now.wall;
  return std::min(first_arrival_.wall, now.wall - (now.steady - first_arrival_.steady)) -
         gateway::Spool::span_slack;
}

void EntryFile::list_in(gateway::Statement& statement, Now now) const {
  if (synced_ > 0) statement.files.push_back({file_.path.filename(), synced_, heard_after(now)});
}

}  // namespace freezeframe::devices
