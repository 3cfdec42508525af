#include "formats/iec61850/decoder.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/bytes.h"
#include "formats/characters.h"

namespace freezeframe::formats::iec61850 {
namespace {

std::uint64_t hash_of(const Identity& identity, std::string_view id) {
  std::size_t hash = checksum(as_bytes(id));
  boost::hash_combine(hash, identity.sender << 16 | identity.app_id);
  boost::hash_combine(hash, identity.shape ^ identity.destination);
  boost::hash_combine(hash, std::uint64_t{identity.revision} << 1 | (identity.simulated ? 1 : 0));
  return hash;
}

bool is_wanted(std::string_view id, Port& port) {
  if (port.options.streams.empty()) return true;
  if (port.wanted.size() > 2 * streams_max) port.wanted.clear();
  const auto [known, is_new] = port.wanted.try_emplace(checksum(as_bytes(id)));
  if (is_new) known->second = port.options.wants(id);
  return known->second;
}

// Of one frame, whose samples mostly share their very id.
bool are_of_one_stream(const Sample& one, const Sample& other) {
  return one.revision == other.revision && one.data.size() == other.data.size() &&
         (one.id.data() == other.id.data() || one.id == other.id);
}

}  // namespace

void Decoder::take(const LinkFrame& frame, Arrival arrival, Port& port) {
  port.leap.follow(arrival.time(), arrival.lead);
  const Parsed<> taken = read(frame, arrival, port);
  if (taken) return;
  ++port.damaged;
  port.last_damage = fmt::format("a frame from {}: {}", format_mac(frame.sender), taken.error());
}

Parsed<> Decoder::read(const LinkFrame& frame, Arrival arrival, Port& port) {
  const Parsed<Envelope> envelope = open_envelope(frame);
  if (!envelope) return tl::unexpected(envelope.error());
  Identity identity{.protocol = Protocol{frame.type},
                    .app_id = envelope->app_id,
                    .sender = frame.sender,
                    .simulated = envelope->simulated};
  if (identity.protocol == Protocol::sv) {
    return parse_samples(envelope->body, samples_).map([&] {
      Stream* stream = nullptr;
      for (const Sample& sample : samples_) {
        if (stream != nullptr && stream->described && are_of_one_stream((&sample)[-1], sample))
            [[likely]] {
          ++stream->frames;
        } else {
          identity.revision = sample.revision;
          identity.shape = sample.data.size();
          stream = stream_for(identity, sample.id, frame.destination, arrival.at, port);
        }
        if (stream != nullptr) static_cast<SampledStream*>(stream)->take(sample, arrival, port);
      }
    });
  }
  return parse_goose(envelope->body, goose_).map([&] {
    identity.revision = goose_.revision;
    identity.simulated = identity.simulated || goose_.simulated;
    for (const Entry& entry : goose_.entries) boost::hash_combine(identity.shape, entry.kind);
    if (Stream* stream = stream_for(identity, goose_.id, frame.destination, arrival.at, port))
      static_cast<GooseStream*>(stream)->take(goose_, arrival);
  });
}

Stream* Decoder::stream_for(Identity identity, std::string_view id, std::uint64_t destination,
                            Instant arrival, Port& port) {
  if (!is_wanted(id, port)) return nullptr;
  std::uint64_t hash = hash_of(identity, id);
  auto found = by_hash_.find(hash);
  if (found != by_hash_.end() && found->second->destination != destination) [[unlikely]] {
    Identity apart = identity;
    apart.destination = destination;
    if (by_hash_.contains(hash_of(apart, id)) || !found->second->is_also_sent_to(destination)) {
      identity = apart;
      hash = hash_of(identity, id);
      found = by_hash_.find(hash);
    }
  }
  if (found == by_hash_.end() && streams_.size() < streams_max) [[unlikely]] {
    if (identity.protocol == Protocol::sv) {
      streams_.push_back(std::make_unique<SampledStream>(identity, id, port, held_bytes_));
    } else {
      streams_.push_back(std::make_unique<GooseStream>(identity, id, port));
    }
    streams_.back()->destination = destination;
    streams_.back()->first_arrival = arrival;
    streams_.back()->sink = make_sink_(*streams_.back());
    found = by_hash_.emplace(hash, streams_.back().get()).first;
  }
  if (found == by_hash_.end() || found->second->identity != identity || found->second->id != id) {
    ++port.dropped;
    return nullptr;
  }
  Stream& stream = *found->second;
  if (!stream.described) stream.port = &port;
  ++stream.frames;
  stream.last_arrival = arrival;
  return &stream;
}

bool Decoder::inherit(const HeldSamples& copy, Instant now, Port& port) {
  Stream* stream = stream_for(copy.identity, copy.id, copy.destination, now, port);
  if (stream == nullptr) return false;
  --stream->frames;
  static_cast<SampledStream*>(stream)->inherit(copy);
  return true;
}

void Decoder::describe_again() {
  for (const auto& stream : streams_) stream->described = false;
}

void Decoder::end_if(const std::function<bool(const Stream&)>& has_ended) {
  std::erase_if(streams_, [&](const std::unique_ptr<Stream>& stream) {
    if (!has_ended(*stream)) return false;
    stream->finish();
    by_hash_.erase(hash_of(stream->identity, stream->id));
    return true;
  });
}

}  // namespace freezeframe::formats::iec61850
