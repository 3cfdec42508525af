// Sorts the frames of a substation's network into streams. A bad frame is counted, and stops
// nothing.
#pragma once

#include "formats/iec61850/goose_stream.h"
#include "formats/iec61850/sampled_stream.h"

namespace freezeframe::formats::iec61850 {

// Frames of any more are counted as dropped.
constexpr std::size_t streams_max = 4096;

class Decoder {
 public:
  using MakeSink = std::function<std::unique_ptr<Sink>(const Stream&)>;

  explicit Decoder(MakeSink make_sink) : make_sink_(std::move(make_sink)) {}

  // The frame is one that `is_iec61850`. The port must outlive this. A stream that comes by several
  // ports is still one.
  void take(const LinkFrame& frame, Arrival arrival, Port& port);

  // Gives its stream what an earlier listener held, as if it had been heard `now`. False if no such
  // stream is wanted there.
  bool inherit(const HeldSamples& copy, Instant now, Port& port);

  // The ports' options may have changed. Each stream is described again at its next frame.
  void describe_again();

  // Ends and forgets those streams.
  void end_if(const std::function<bool(const Stream&)>& has_ended);

  // In the order in which they were first heard.
  const std::vector<std::unique_ptr<Stream>>& streams() const { return streams_; }

 private:
  Parsed<> read(const LinkFrame& frame, Arrival arrival, Port& port);
  Stream* stream_for(Identity identity, std::string_view id, std::uint64_t destination,
                     Instant arrival, Port& port);

  MakeSink make_sink_;
  std::size_t held_bytes_ = 0;
  std::vector<std::unique_ptr<Stream>> streams_;
  boost::unordered_flat_map<std::uint64_t, Stream*> by_hash_;
  std::vector<Sample> samples_;
  Goose goose_;
};

}  // namespace freezeframe::formats::iec61850
