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

// What all the streams of a capture add to.
struct Findings {
  std::vector<Heard> heard;
  std::set<std::string> notes;
  bool has_second_config = false;
};

void note_scales(const Pmu& pmu, const std::string& name, std::set<std::string>& notes) {
  for (const Pmu::Phasor& phasor : pmu.phasors) {
    if (phasor.scale != 0) continue;
    notes.insert(fmt::format("'{}' gives its phasor '{}' a scale of 0, so it is always 0", name,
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
  CapturedStream(Findings& findings, std::string host, std::uint16_t port,
                 const std::string& encoding)
      : decoder(*this, {.encoding = encoding}),
        findings_(findings),
        host_(std::move(host)),
        port_(port) {}

  void on_config(const ConfigPtr& config) override {
    config_ = config;
    findings_.has_second_config |= config->kind == FrameKind::config2;
    targets_.clear();
    std::map<std::string, std::size_t> namesakes;
    for (const Pmu& pmu : config->pmus) {
      Recording recording{sensor_of(pmu, *config)};
      note_scales(pmu, recording.sensor.name, findings_.notes);
      targets_.push_back({findings_.heard.size(), recording.row_size()});
      const std::size_t place = namesakes[recording.sensor.name]++;
      findings_.heard.push_back({std::move(recording), host_, place, port_});
    }
  }

  void on_data(const Frame& frame, Instant /*arrival*/) override {
    const auto [time, flags] = time_of(frame, config_->time_base);
    const std::uint8_t* from = frame.body.data();
    for (std::size_t i = 0; i < targets_.size(); from += config_->pmus[i++].data_size()) {
      Recording& recording = findings_.heard[targets_[i].heard].recording;
      const std::size_t offset = recording.values.size();
      recording.values.resize(offset + targets_[i].row_size);
      recording.times.push_back(time);
      recording.flags.push_back(
          flags_of(decode(config_->pmus[i], from, &recording.values[offset]), flags));
    }
  }

  StreamDecoder decoder;

 private:
  struct Target {
    std::size_t heard = 0;
    std::size_t row_size = 0;
  };

  Findings& findings_;
  std::string host_;
  std::uint16_t port_;
  ConfigPtr config_;
  std::vector<Target> targets_;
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
      stream.decoder.finish();
      doubted += stream.decoder.assume_no_change();
      undescribed += stream.decoder.dropped();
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
    note(doubted, "data frames after a break, read by the configuration from before it");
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
    return fail(ErrorCode::invalid, "it has no C37.118 data frames that can be used{}{}",
                contents.notes.empty() ? "" : ": ", fmt::join(contents.notes, "; "));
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
      if (frame->kind == FrameKind::command) continue;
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
    StreamDecoder& own = stream_of(key, survey->second).decoder;
    // What another connection was told may be out of date by now.
    if (!payload.is_udp && !survey->second.configures && !survey->second.data) own.interrupt();
    survey->second.add(frame);
    const Instant arrival{std::chrono::seconds(frame.second)};
    if (frame.kind != FrameKind::data) {
      for (auto [join, end] = hindsight_.joins.equal_range(key); join != end; ++join)
        std::ignore = stream_of(join->second, survey->second).decoder.take(frame, arrival);
    }
    return own.take(frame, arrival);
  }

  CapturedStream& stream_of(const StreamKey& key, const Survey& source) {
    const Origin& origin = source.origin;
    const bool serves = !source.is_udp && origin.port < chosen_ports_from;
    const auto [stream, added] = streams_.try_emplace(key, findings_, origin.host,
                                                      serves ? origin.port : 0, options_.encoding);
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
  if (options.sensor.empty()) return contents;
  for (Recording& recording : contents.recordings) {
    const bool alone = contents.recordings.size() == 1;
    recording.sensor.name = options.sensor + (alone ? "" : "/" + recording.sensor.name);
    recording.station = alone ? "" : options.sensor + "/" + recording.station;
  }
  return contents;
}

std::string numbered_name(const std::string& station, std::size_t number) {
  return number == 1 ? station : fmt::format("{}~{}", station, number);
}

}  // namespace freezeframe::formats::c37
