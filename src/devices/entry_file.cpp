#include "devices/entry_file.h"

#include "base/codec.h"
#include "devices/timing.h"
#include "runtime/monitoring/log.h"

namespace freezeframe::devices {

Result<EntryFile> EntryFile::take_up(Disk& disk, const std::string& name, Now now,
                                     const Take& take) {
  const std::shared_ptr<File> opened = TRY(disk.open(name));
  Bytes bytes(TRY(opened->size()));
  bytes.resize(TRY(opened->read(0, bytes)));
  EntryFile file(disk, {});
  file.name_ = name;
  file.written_ = file.synced_ = bytes.size();
  for (codec::Reader reader(bytes); !reader.at_end();) {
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
        {{"file", name}, {"why", fmt::format("its last {} bytes are torn or damaged", left)}});
    file.damaged_ = true;
    // Its first records may have waited long for it, as on a full disk.
    file.note_arrival(made_at(name) - timing::handed_over_after, now);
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
  if (!file_) {
    if (name_.empty()) name_ = new_stem().append(kind_);
    std::shared_ptr<File> made = TRY(disk_->create(name_));
    TRY(disk_->sync_folder(""));
    file_ = std::move(made);
  }
  TRY(file_->write(written_, unwritten_));
  written_ += std::exchange(unwritten_, {}).size();
  Result<> synced = file_->sync();
  torn_ = torn_ || !synced;
  if (synced) synced_ = written_;
  return synced;
}

void EntryFile::remove() {
  if (!name_.empty()) std::ignore = disk_->remove(name_);
}

Instant EntryFile::heard_after(Now now) const {
  if (first_arrival_.steady == never) return now.wall;
  return std::min(first_arrival_.wall, now.wall - (now.steady - first_arrival_.steady)) -
         gateway::Spool::span_slack;
}

void EntryFile::list_in(gateway::Statement& statement, Now now) const {
  if (synced_ > 0) statement.files.push_back({name_, synced_, heard_after(now)});
}

}  // namespace freezeframe::devices
