#include "formats/c37/capture.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/fail.h"
#include "formats/c37/data.h"
#include "formats/c37/joins.h"
#include "formats/c37/sources.h"
#include "formats/c37/stream.h"
#include "formats/packet_file.h"
#include "formats/packets.h"
#include "text/time_text.h"

namespace freezeframe::formats::c37 {
namespace {

constexpr std::size_t bytes_at_once = 64 << 10;

// A device that dials out has another of these for each connection.
constexpr std::uint16_t chosen_ports_from = 32'768;

// What a first reading finds out for a second.
struct Hindsight {
  std::multimap<Origin, Retelling> thirds;
  Joins joins;
  std::map<StreamKey, Origin> described_by;  // For each stream that has joined others.
};

// The PMUs that were announcing a change in a device's last frame on TCP.
struct Announcement {
  ConfigPtr config;
  std::vector<std::size_t> offsets;  // Of their STAT words.
};

// What all the streams of a capture add to.
struct Findings {
  std::vector<Heard> heard;
  std::set<std::string> notes;
  std::set<std::string> doubts;  // Of frames that are kept, though a change may have preceded them.
  bool has_second_config = false;
  std::map<Origin, Announcement> announcements;
  std::map<std::uint16_t, std::uint64_t> requests;  // For a configuration, by IDCODE.
};

bool is_announcing(const Frame& frame, std::size_t offset) {
  return (load_big<std::uint16_t>(&frame.body[offset]) & stat::config_changing) != 0;
}

bool asks_for_configuration(const Frame& frame) {
  if (frame.body.size() < 2) return false;
  const CommandCode code{load_big<std::uint16_t>(frame.body.data())};
  return code == CommandCode::config2 || code == CommandCode::config3;
}

// Whether the frame ends a CFG-2 or a CFG-3.
bool completes_configuration(const Frame& frame) {
  if (frame.kind != FrameKind::config3) return frame.kind == FrameKind::config2;
  const auto fragment = frame.body.size() < 2 ? 1 : load_big<std::uint16_t>(frame.body.data());
  return fragment == 0 || fragment == 0xFFFF;
}

bool read_alike(const StreamConfig& one, const StreamConfig& other, std::size_t place) {
  if (one.time_base != other.time_base || place >= other.pmus.size()) return false;
  Pmu recounted = one.pmus[place];
  recounted.change_count = other.pmus[place].change_count;
  return recounted == other.pmus[place];
}

void note_scales(const Pmu& pmu, const std::string& name, std::set<std::string>& notes) {
  for (const Pmu::Phasor& phasor : pmu.phasors) {
    if (phasor.scale != 0) continue;
    notes.insert(fmt::format("'{}' gives its phasor '{}' a scale of 0, so it has no values", name,
                             phasor.name));
  }
  for (const Pmu::Analog& analog : pmu.analogs) {
    if (pmu.float_analogs || analog.user_factor == 0 || analog.user_factor == 1) continue;
    notes.insert(fmt::format(
        "'{}' gives its analog '{}' the factor {}, which is not applied: only a CFG-3 says how",
        name, analog.name, analog.user_factor));
  }
}

// The frames of one IDCODE in one flow.
class CapturedStream : public StreamDecoder::Listener {
 public:
  CapturedStream(Findings& findings, Origin origin, bool is_udp, const std::string& encoding)
      : decoder(*this, {.encoding = encoding}),
        findings_(findings),
        origin_(std::move(origin)),
        announcement_(is_udp ? nullptr : &findings.announcements[origin_]),
        requests_(findings.requests[origin_.id]) {}

  Result<> take(const Frame& frame, Instant arrival) {
    if (frame.kind == FrameKind::data && !std::exchange(has_data_, true) &&
        follows_a_missed_change(frame)) {
      decoder.interrupt();
      outdated_ = true;
    }
    TRY(decoder.take(frame, arrival));
    if (!completes_configuration(frame)) return {};
    outdated_ = false;
    if (part_.config && frame.kind == part_.config->kind) part_.told_at = part_.frames;
    return {};
  }

  // Counts the frames that it read by the configuration from before a break.
  std::size_t finish() {
    decoder.finish();
    for (const auto& [third, first] : thirds_) {
      const ConfigPtr second = decoder.second_of(*third);
      for (std::size_t i = 0; i < third->pmus.size(); ++i) {
        tag_config3(findings_.heard[first + i].recording.sensor, third->pmus[i],
                    second ? &second->pmus[i] : nullptr);
      }
    }
    return outdated_ ? 0 : decoder.assume_no_change();
  }

  void on_config(const ConfigPtr& config) override {
    if (part_.frames > 0) former_ = part_;
    part_ = {config};
    findings_.has_second_config |= config->kind == FrameKind::config2;
    if (config->kind == FrameKind::config3) thirds_.emplace_back(config, findings_.heard.size());
    std::map<std::string, std::size_t> namesakes;
    for (const Pmu& pmu : config->pmus) {
      Recording recording{.sensor = sensor_of(pmu, *config), .capture = {factors_of(pmu)}};
      note_scales(pmu, recording.sensor.name, findings_.notes);
      part_.targets.push_back({findings_.heard.size(), recording.row_size()});
      const std::size_t place = namesakes[recording.sensor.name]++;
      findings_.heard.push_back({std::move(recording), origin_.host, place, origin_.port});
    }
  }

  void on_data(const Frame& frame, Instant arrival) override { on_some_data(frame, arrival, {}); }

  void on_some_data(const Frame& frame, Instant /*arrival*/,
                    const std::vector<bool>& left_out) override {
    const StreamConfig& config = *part_.config;
    const auto [time, flags] = time_of(frame, config.time_base);
    if (part_.frames++ == part_.told_at) part_.requests = requests_;
    Announcement announced{part_.config};
    for (std::size_t i = 0, from = 0; i < config.pmus.size();
         from += config.pmus[i++].data_size()) {
      if (frame.version > 1 && is_announcing(frame, from)) announced.offsets.push_back(from);
      if (!left_out.empty() && left_out[i]) continue;
      Recording& recording = findings_.heard[part_.targets[i].heard].recording;
      const std::size_t offset = recording.values.size();
      recording.values.resize(offset + part_.targets[i].row_size);
      recording.times.push_back(time);
      recording.flags.push_back(
          flags_of(decode(config.pmus[i], &frame.body[from], &recording.values[offset]), flags));
    }
    if (announcement_ != nullptr) *announcement_ = std::move(announced);
  }

  // A device that answers a request may have changed at any time since its last answer, even before
  // its first frame. One that speaks unasked may well have changed just then.
  void on_unannounced_change() override {
    const Part former = std::exchange(former_, {});
    if (former.frames == former.told_at) return;
    const bool asked = requests_ != former.requests;
    for (std::size_t i = 0; i < former.targets.size(); ++i) {
      if (read_alike(*former.config, *part_.config, i)) continue;
      Recording& recording = findings_.heard[former.targets[i].heard].recording;
      const std::size_t sure =
          recording.size() - std::min(recording.size(), former.frames - former.told_at);
      if (sure == recording.size()) continue;
      (asked ? findings_.notes : findings_.doubts)
          .insert(fmt::format(
              "'{}' changed its configuration with no sign of when, so its frames "
              "from {} to {} {}: {}",
              recording.sensor.name, format_instant(as_instant(recording.times[sure])),
              format_instant(as_instant(recording.times.back())),
              asked ? "are left out" : "may have been read wrongly", recording.size() - sure));
      if (!asked) continue;
      recording.times.resize(sure);
      recording.flags.resize(sure);
      recording.values.resize(sure * former.targets[i].row_size);
    }
  }

  StreamDecoder decoder;

 private:
  struct Target {
    std::size_t heard = 0;
    std::size_t row_size = 0;
  };

  // What was read by one configuration.
  struct Part {
    ConfigPtr config;
    std::vector<Target> targets;
    std::size_t frames = 0;
    std::size_t told_at = 0;     // How many of them there were when it last came.
    std::uint64_t requests = 0;  // At the frame after that.
  };

  // Whether this first frame comes after a change that another connection saw announced, though
  // its configuration is from before. The change may fall between the two.
  bool follows_a_missed_change(const Frame& frame) const {
    if (announcement_ == nullptr || announcement_->offsets.empty() || !part_.config ||
        *announcement_->config != *part_.config)
      return false;
    return std::ranges::any_of(announcement_->offsets, [&](std::size_t offset) {
      return offset + 2 <= frame.body.size() && !is_announcing(frame, offset);
    });
  }

  Findings& findings_;
  Origin origin_;  // Its port is 0 unless it serves on TCP.
  Announcement* announcement_;
  const std::uint64_t& requests_;
  std::vector<std::pair<ConfigPtr, std::size_t>> thirds_;  // With their first places in `heard`.
  Part part_;
  Part former_;  // The last before it that had frames.
  bool has_data_ = false;
  bool outdated_ = false;  // No configuration has come since such a change.
};

class CaptureReader {
 public:
  CaptureReader(const FileOptions& options, Hindsight hindsight)
      : options_(options), hindsight_(std::move(hindsight)) {}

  Result<> read(ByteSpan file) {
    if (is_packet_capture(file)) {
      packet_notes_ = TRY(read_payloads(file, [&](const Payload& payload) { take(payload); }));
      return {};
    }
    for (; file.size() > bytes_at_once; file = file.subspan(bytes_at_once))
      take({.bytes = file.first(bytes_at_once)});
    take({.bytes = file, .ends = true});
    return {};
  }

  Hindsight hindsight() const {
    Hindsight found{.joins = find_joins(surveys_)};
    for (const auto& [teller, key] : found.joins)
      found.described_by[key] = surveys_.at(teller).origin;
    if (!findings_.has_second_config) return found;
    for (const auto& [key, survey] : surveys_) {
      for (const Retelling& third : streams_.at(key).decoder.retellings())
        found.thirds.emplace(survey.origin, third);
    }
    return found;
  }

  Result<Contents> finish() {
    std::uint64_t doubted = 0;
    std::uint64_t undescribed = 0;
    std::uint64_t mistimed = 0;
    for (auto& [key, stream] : streams_) {
      doubted += stream.finish();
      undescribed += stream.decoder.dropped() + stream.decoder.held();
      mistimed += stream.decoder.mistimed();
    }
    std::uint64_t damaged = 0;
    std::uint64_t lost = 0;
    for (const auto& [number, flow] : flows_) {
      damaged += flow.from_device ? flow.cutter.damaged() : 0;
      lost += flow.from_device ? flow.lost : 0;
    }
    Contents contents = sort_into_sensors(std::move(findings_.heard));
    const auto note = [&](std::uint64_t count, std::string_view what) {
      if (count > 0) contents.notes.push_back(fmt::format("{}: {}", what, count));
    };
    note(damaged, "damaged or partial frames, left out");
    note(lost, "bytes that a device sent, but the capture lacks");
    note(mistimed, "data frames whose fraction is a second or more, left out");
    note(undescribed,
         "data frames that no configuration in the capture is known to describe, left out");
    if (doubted > 0) {
      findings_.doubts.insert(fmt::format(
          "data frames after a break, read by the configuration from before it: {}", doubted));
    }
    for (const std::string& doubt : findings_.doubts) {
      contents.guesses.push_back(
          {doubt, doubt + "; give --same-config if the earlier configuration holds for them"});
    }
    std::ranges::move(packet_notes_, std::back_inserter(contents.notes));
    if (refusal_) contents.notes.push_back(*refusal_);
    if (!contents.recordings.empty()) {
      std::ranges::copy(findings_.notes, std::back_inserter(contents.notes));
      return contents;
    }
    if (!refusal_ && undescribed > 0 && findings_.heard.empty()) {
      return fail(ErrorCode::invalid,
                  "it has no CFG-2 or CFG-3 frame, without which its data cannot be read: start "
                  "the capture before the connection, or join its parts with `mergecap -a`");
    }
    if (frames_ == 0 &&
        std::ranges::any_of(flows_, [](const auto& each) { return each.second.lost > 0; }))
      contents.notes.emplace_back("its packets are not whole, as with a short snapshot length");
    return fail(ErrorCode::invalid, "{}{}{}", no_frames, contents.notes.empty() ? "" : ": ",
                fmt::join(contents.notes, "; "));
  }

 private:
  struct Flow {
    FrameCutter cutter;
    bool from_device = false;
    std::uint64_t lost = 0;
  };

  void take(const Payload& payload) {
    Flow& flow = flows_[payload.flow];
    flow.lost += payload.lost;
    flow.cutter.feed(payload.bytes);
    if (payload.ends) flow.cutter.end();
    while (const auto frame = flow.cutter.next()) {
      ++frames_;
      if (frame->kind == FrameKind::command) {
        findings_.requests[frame->stream] += asks_for_configuration(*frame) ? 1 : 0;
        continue;
      }
      flow.from_device = true;
      const Result<> taken = take(payload, *frame);
      if (!taken && !refusal_)
        refusal_ = fmt::format("frame {} is left out: {}", frames_, taken.error().message);
    }
  }

  Result<> take(const Payload& payload, const Frame& frame) {
    const StreamKey key(payload.flow, frame.stream);
    auto survey = surveys_.find(key);
    if (survey == surveys_.end())
      survey = surveys_
                   .emplace(key, Survey{{std::string(payload.sender), payload.port, frame.stream},
                                        payload.is_udp})
                   .first;
    CapturedStream& own = stream_of(key, survey->second);
    // What another connection was told may be out of date by now.
    if (!payload.is_udp && !survey->second.configures && !survey->second.data)
      own.decoder.interrupt();
    survey->second.add(frame);
    const Instant arrival{std::chrono::seconds(frame.second)};
    if (frame.kind != FrameKind::data) {
      for (auto [join, end] = hindsight_.joins.equal_range(key); join != end; ++join)
        std::ignore = stream_of(join->second, survey->second).take(frame, arrival);
    }
    return own.take(frame, arrival);
  }

  CapturedStream& stream_of(const StreamKey& key, const Survey& source) {
    const Origin& origin = source.origin;
    const bool serves = !source.is_udp && origin.port < chosen_ports_from;
    const auto [stream, added] = streams_.try_emplace(
        key, findings_, Origin{origin.host, serves ? origin.port : std::uint16_t{}, origin.id},
        source.is_udp, options_.encoding);
    if (!added) return stream->second;
    const auto joined = hindsight_.described_by.find(key);
    const Origin& teller = joined != hindsight_.described_by.end() ? joined->second : origin;
    for (auto [third, end] = hindsight_.thirds.equal_range(teller); third != end; ++third)
      stream->second.decoder.expect(third->second);
    return stream->second;
  }

  const FileOptions& options_;
  const Hindsight hindsight_;
  Findings findings_;
  std::map<std::size_t, Flow> flows_;
  std::map<StreamKey, CapturedStream> streams_;
  std::map<StreamKey, Survey> surveys_;
  std::uint64_t frames_ = 0;
  std::optional<std::string> refusal_;
  std::vector<std::string> packet_notes_;
};

Result<Contents> read_sensors(ByteSpan file, const FileOptions& options) {
  CaptureReader first(options, {});
  TRY(first.read(file));
  Hindsight hindsight = first.hindsight();
  if (hindsight.thirds.empty() && hindsight.joins.empty()) return first.finish();
  // What only a CFG-3 says is also true of the frames before it.
  CaptureReader second(options, std::move(hindsight));
  TRY(second.read(file));
  return second.finish();
}

}  // namespace

bool is_capture(ByteSpan file) {
  if (is_packet_capture(file)) return true;
  FrameCutter cutter;
  cutter.feed(file.first(std::min(file.size(), 2 * bytes_at_once)));
  cutter.end();
  // Somewhere in a text, one checksum might be right by chance.
  return cutter.next() && (cutter.damaged() == 0 || cutter.next());
}

Result<Contents> read_capture(ByteSpan file, const FileOptions& options) {
  Contents contents = TRY(read_sensors(file, options));
  if (options.same_config) {
    for (Guess& guess : std::exchange(contents.guesses, {}))
      contents.notes.push_back(std::move(guess.note));
  }
  return contents;
}

std::string numbered_name(const std::string& station, std::size_t number) {
  return number == 1 ? station : fmt::format("{}~{}", station, number);
}

}  // namespace freezeframe::formats::c37
