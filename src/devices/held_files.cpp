#include "devices/held_files.h"

#include "base/codec.h"
#include "devices/timing.h"
#include "formats/characters.h"
#include "runtime/files/whole_file.h"
#include "runtime/monitoring/log.h"

namespace freezeframe::devices {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t segment_size_max = 8 << 20;
constexpr const char* configurations_name = "configurations";

// It only spares frames that would be left out, so one that cannot be read is passed over.
std::map<std::string, StoredSender> read_configurations(const std::vector<fs::path>& folders) {
  std::map<std::string, StoredSender> senders;
  for (const fs::path& folder : folders) {
    const std::string text = read_whole_file(folder / configurations_name, SIZE_MAX).value_or("");
    const auto all = deserialize<std::vector<StoredSender>>(formats::as_bytes(text));
    if (!all) continue;
    for (const StoredSender& each : *all) senders[each.device] = each;
  }
  return senders;
}

}  // namespace

HeldFiles::HeldFiles(Disk& disk, fs::path folder, Feed& feed)
    : disk_(disk),
      folder_(std::move(folder)),
      feed_(feed),
      run_(wall_now().time_since_epoch().count()) {}

void HeldFiles::resume(const std::vector<fs::path>& folders,
                       std::map<std::string, HeldRemains::OfDevice> remains,
                       std::vector<EntryFile> files) {
  inherited_ = std::move(files);
  const Now now = feed_.both_clocks();
  std::map<std::string, StoredSender> senders = read_configurations(folders);
  feed_.visit([&](Feed::State& state) {
    for (const auto& device : state.devices) {
      labels_.push_back(device->label);
      const StoredSender& stored = senders[device->label];
      Progress& progress = progress_.emplace_back(Progress{.noted = stored.sender()});
      if (stored.config && stored.unconfirmed) {
        progress.unconfirmed = {stored.unconfirmed->from,
                                std::min(stored.unconfirmed->to, now.wall)};
        device->scales.resume(progress.noted.config, *progress.unconfirmed);
      }
      auto left = remains.extract(device->label);
      if (left) {
        device->link.resume(left.mapped().sender, left.mapped().frames, left.mapped().left_out);
      } else {
        device->link.resume(progress.noted, {}, 0);
      }
    }
    for (const auto& [label, left] : remains)
      give_up(state, label, left.frames.size() + left.left_out);
  });
}

void HeldFiles::give_up(Feed::State& state, const std::string& label, std::uint64_t count) {
  state.undescribed += count;
  log_event(Level::error, "held_frames_lost",
            {{"device", label},
             {"why", fmt::format("{} of its frames awaited a configuration, and it is no "
                                 "longer among the devices",
                                 count)}});
}

// The span reaches as far as this run may read before it stores another, since it may be killed.
void HeldFiles::note_configuration(const Device& device, Progress& progress) {
  const Link& link = device.link;
  if (link.has_config() && !link.has_same_config(progress.noted)) {
    if (link.last_sender() != progress.noted) {
      configurations_changed_ = true;
      progress.unconfirmed.reset();
    }
    progress.noted = link.last_sender();
  }
  const std::optional<DoubtedSpan> span = device.scales.unconfirmed();
  if (!span || device.frames == 0 || device.scales.config() != progress.noted.config) return;
  if (progress.unconfirmed && span->to <= progress.unconfirmed->to) return;
  // All devices' spans end together, so that the file is written once for them all.
  const Duration every = timing::store_unconfirmed_every;
  progress.unconfirmed = {span->from, span->to - span->to.time_since_epoch() % every + every};
  configurations_changed_ = true;
}

// A new one repeats what is settled, so that an older may go while a yet older stays.
HeldFiles::Segment& HeldFiles::segment() {
  if (segments_.empty() || segments_.back().file.size() >= segment_size_max) {
    segments_.push_back({{disk_, kind}});
    for (std::size_t device = 0; device < progress_.size(); ++device) {
      progress_[device].described.reset();
      if (segments_.size() > 1 && progress_[device].settled > 0) add_settled(device);
    }
  }
  return segments_.back();
}

void HeldFiles::add_settled(std::size_t device) {
  const Now now = feed_.both_clocks();
  const HeldEntry entry{run_, labels_[device], progress_[device].settled, {}, 0, {}, now};
  segments_.back().file.add(serialize(entry), end_of_time, now);
}

Result<> HeldFiles::store(Duration waited) {
  stored_ = false;
  // What a failed write left comes first, so that memory does not grow while the disk is full.
  if (!segments_.empty()) TRY(segments_.back().file.write());
  struct Due {
    std::size_t device = 0;
    Link::Sender sender;
    std::uint64_t first = 0;
    std::vector<StoredFrame> frames;
  };
  std::vector<Due> all;
  const ArrivalClock clock = feed_.clock();
  const Now now = clock.gateways_now();
  const Instant arrived_by = waited > 0s && inherited_.empty() ? clock.now() - waited : end_of_time;
  feed_.visit([&](Feed::State& state) {
    // Devices may have been added since.
    while (labels_.size() < state.devices.size())
      labels_.push_back(state.devices[labels_.size()]->label);
    progress_.resize(labels_.size());
    for (std::size_t device = 0; device < progress_.size(); ++device) {
      const Link& link = state.devices[device]->link;
      Progress& progress = progress_[device];
      note_configuration(*state.devices[device], progress);
      const std::uint64_t first = std::max(progress.stored, link.frames_released());
      if (link.held_arrival(first) == end_of_time || link.held_arrival(0) > arrived_by) continue;
      Due& due = all.emplace_back(Due{device, link.last_sender(), first});
      for (const c37::HeldFrames::Held& held : link.held_from(first))
        due.frames.push_back(StoredFrame::of(held));
    }
  });
  Segment* last = all.empty() ? nullptr : &segment();
  for (Due& due : all) {
    Progress& progress = progress_[due.device];
    const std::string& label = labels_[due.device];
    std::optional<StoredSender> sender;
    if (std::exchange(progress.described, due.sender) != due.sender)
      sender = StoredSender::of(label, due.sender);
    last->ends[due.device] = progress.stored = due.first + due.frames.size();
    const Instant arrival = clock.retimed(due.frames.front().arrival);
    last->file.add(serialize(HeldEntry{run_, label, progress.settled, std::move(sender), due.first,
                                       std::move(due.frames), now, clock.setting()}),
                   arrival, now);
  }
  if (last != nullptr) TRY(last->file.write());
  stored_ = true;
  configurations_changed_ = configurations_changed_ && !store_configurations();
  return {};
}

Result<> HeldFiles::store_configurations() {
  std::vector<StoredSender> all;
  for (std::size_t device = 0; device < progress_.size(); ++device) {
    const Link::Sender& noted = progress_[device].noted;
    if (!noted.config) continue;
    all.push_back(StoredSender::of(labels_[device], noted));
    all.back().unconfirmed = progress_[device].unconfirmed;
  }
  TRY(make_folders(folder_));
  return replace_whole_file(folder_ / configurations_name, formats::as_text(serialize(all)),
                            Secrecy::owner_only);
}

Instant HeldFiles::unstored_from(const Feed::State& state) const {
  const bool sound = stored_ && std::ranges::none_of(segments_, [](const Segment& each) {
                       return each.file.torn();
                     });
  Instant from = end_of_time;
  for (std::size_t device = 0; device < progress_.size(); ++device) {
    const std::uint64_t first = sound ? progress_[device].stored : 0;
    from = std::min(from, state.devices[device]->link.held_arrival(first));
  }
  return from;
}

HeldFiles::Counts HeldFiles::released() const {
  if (segments_.empty()) return {};
  Counts counts;
  bool news = false;
  feed_.visit([&](Feed::State& state) {
    for (std::size_t device = 0; device < progress_.size(); ++device) {
      const Progress& progress = progress_[device];
      counts.push_back(std::min(progress.stored, state.devices[device]->link.frames_released()));
      news = news || counts.back() > progress.settled;
    }
  });
  return news ? counts : Counts();
}

Result<> HeldFiles::settle(const Counts& released) {
  if (segments_.empty()) return {};
  for (std::size_t device = 0; device < released.size(); ++device) {
    if (released[device] <= progress_[device].settled) continue;
    progress_[device].settled = released[device];
    add_settled(device);
  }
  return segments_.back().file.write();
}

bool HeldFiles::is_spent(const Segment& segment) const {
  return std::ranges::all_of(
      segment.ends, [this](const auto& end) { return end.second <= progress_[end.first].settled; });
}

// The inherited ones were copied by the first `store` that succeeded.
std::vector<EntryFile> HeldFiles::take_spent() {
  const auto spent = [this](const Segment& each) { return is_spent(each); };
  const bool all = std::ranges::all_of(segments_, spent);
  std::vector<EntryFile> files;
  if (!all && (!stored_ || segments_.back().file.torn())) return files;
  if (stored_) files = std::exchange(inherited_, {});
  for (auto each = segments_.begin(); each != segments_.end();) {
    if (spent(*each) && (all || each + 1 != segments_.end())) {
      files.push_back(std::move(each->file));
      each = segments_.erase(each);
    } else {
      ++each;
    }
  }
  return files;
}

void HeldFiles::list_in(gateway::Statement& statement, Now now) const {
  for (const EntryFile& file : inherited_) file.list_in(statement, now);
  for (const Segment& each : segments_) each.file.list_in(statement, now);
}

}  // namespace freezeframe::devices
