#include <fmt/core.h>

#include <boost/algorithm/hex.hpp>

#include "expectations.h"
#include "formats/c37/capture.h"
#include "formats/c37/data.h"
#include "formats/characters.h"

namespace freezeframe::formats::c37 {
namespace {

using testing::Contains;
using testing::ElementsAre;

constexpr std::uint32_t some_second = 1'217'606'730;  // 2008-08-01T16:05:30Z
constexpr std::uint32_t new_year = 1'483'228'800;     // 2017, which followed a leap second.

Bytes hex(std::string digits) {
  std::erase(digits, ' ');
  Bytes bytes;
  boost::algorithm::unhex(digits, std::back_inserter(bytes));
  return bytes;
}

// With one integer analog, so that its data is STAT, FREQ, DFREQ and that.
Pmu small_pmu(double scale = 1) {
  return {.station = "North",
          .float_analogs = false,
          .float_frequency = false,
          .analogs = {{"v", scale}}};
}

struct Capture {
  Capture& config(const StreamConfig& config, std::size_t fragment_size = 1000) {
    append_config(bytes, config, {}, fragment_size);
    return *this;
  }

  Capture& data(const std::string& body, Frame frame) {
    const Bytes payload = hex(body);
    frame.body = payload;
    append_frame(bytes, frame);
    return *this;
  }

  Capture& data(const std::string& body) {
    return data(body, {.second = some_second, .fraction = next++});
  }
  Result<Contents> read() const { return read_capture(bytes, {}); }

  Bytes bytes;
  std::uint32_t next = 0;
};

std::string decoded(const Pmu& pmu, const std::string& body, FrameKind kind = FrameKind::config2) {
  const auto contents = Capture().config({.kind = kind, .pmus = {pmu}}, 7).data(body).read();
  return contents ? values_in(contents->recordings[0], 0) : contents.error().message;
}

TEST(C37, ChecksumAndCommandHaveTheirKnownBytes) {
  EXPECT_EQ(crc_of(as_bytes("123456789")), 0x29B1);
  Bytes command;
  append_command(command, 241, CommandCode::config2, Instant());
  EXPECT_EQ(Bytes(command.begin(), command.end() - 2),
            hex("AA41 0012 00F1 00000000 00000000 0005"));
}

TEST(C37, OnlyAnIntegerFrequencyIsADeviation) {
  EXPECT_EQ(decoded({}, "0000 42700000 3F000000"), "60 0.5");
  EXPECT_EQ(decoded({.float_frequency = false, .nominal_hertz = 50}, "0000 FFC4 FFCE"),
            "49.94 -0.5");
}

TEST(C37, OnlyIntegerPhasorsAreScaledByTheirUnit) {
  Pmu pmu{.float_phasors = false, .float_frequency = false, .phasors = {{"VA", false, 2.5}}};
  EXPECT_EQ(decoded(pmu, "0000 8000 C568 0000 0000"), "81920 -1.5 60 0");
  EXPECT_EQ(decoded(pmu, "0000 8000 8000 8000 8000"), "NaN NaN NaN NaN");
  pmu.polar = false;
  EXPECT_EQ(decoded(pmu, "0000 FFFE 0004 0000 0000"), "-5 10 60 0");
  pmu.float_phasors = true;
  EXPECT_EQ(decoded(pmu, "0000 C0000000 40800000 0000 0000"), "-2 4 60 0");
}

TEST(C37, Config3ComesInFragmentsWithScalesAndLongNames) {
  const Pmu pmu{.station = "Estação de Medição do Norte",
                .float_phasors = false,
                .float_analogs = false,
                .float_frequency = false,
                .phasors = {{"IA", true, 0.5, 0.25}},
                .analogs = {{"heat", 2, -1}}};
  EXPECT_EQ(decoded(pmu, "0000 0008 2710 0000 0000 0003", FrameKind::config3), "4 0.75 60 0 5");
  const auto contents = Capture()
                            .config({.kind = FrameKind::config3, .pmus = {pmu}})
                            .data("0000 0008 2710 0000 0000 0003")
                            .read();
  EXPECT_EQ(contents->recordings[0].sensor.name, pmu.station);
  EXPECT_EQ(contents->recordings[0].sensor.channels[0].unit, "A");
}

TEST(C37, EachPmuOfAFrameHasItsOwnFormatAndName) {
  Pmu second{.id = 7, .bits = {"", "trip", "trip"}};
  second.bits.resize(16);
  const auto contents = Capture()
                            .config({.pmus = {small_pmu(), second}})
                            .data("0000 0001 0000 0009  0000 42480000 00000000 0005")
                            .read();
  EXPECT_THAT(rows_in(contents), ElementsAre(says("60.001 0 9"), says("50 0 5 false true")));
  EXPECT_EQ(contents->recordings[1].sensor.name, "pmu-7");
  EXPECT_THAT(names_in(contents->recordings[1]),
              ElementsAre("frequency", "rocof", "digital1", "trip", "trip (2)"));
}

TEST(C37, EveryStatWordIsAcceptedAndKept) {
  for (std::uint32_t word = 0; word <= 0xFFFF; ++word)
    ASSERT_EQ(flags_of(word) >> flag::device_shift, word);
  EXPECT_EQ(flags_of(0x21F0) & 0xFFFF, flag::unlocked);
  EXPECT_EQ(flags_of(0x4800) & 0xFFFF, flag::bad_data | flag::trigger);
  EXPECT_EQ(time_of({.quality = 0x0F}, 1).flags, flag::unlocked | flag::clock_quality_mask);
}

TEST(C37, TimeIsComputedInIntegersFromAnyBase) {
  EXPECT_EQ(time_of({.second = some_second, .fraction = 2'348'810}, 16'777'215)
                .time.time_since_epoch()
                .count(),
            1'217'606'730'139'999'994);
  EXPECT_EQ(time_of({.second = UINT32_MAX}, 1).time.time_since_epoch(),
            std::chrono::seconds(UINT32_MAX));
}

TEST(C37, ALeapSecondIsKeptButACopyIsNot) {
  using namespace quality;
  for (const Frame& leap : {Frame{.second = new_year, .quality = leap_pending},
                            Frame{.second = new_year - 1, .quality = leap_occurred}}) {
    Capture capture;
    capture.config({.pmus = {small_pmu()}});
    for (const Frame& frame : {Frame{.second = new_year - 1, .quality = leap_pending}, leap, leap,
                               Frame{.second = new_year, .quality = leap_occurred}}) {
      capture.data("0000 0000 0000 0001", frame);
    }
    const auto contents = capture.read();
    EXPECT_THAT(rows_in(contents),
                ElementsAre(says("23:59:59"), says("23:59:59"), says("00:00:00")));
    EXPECT_EQ(contents->recordings[0].stamp_of(1), Instant(std::chrono::seconds(new_year)));
    EXPECT_THAT(contents->recordings[0].flags, ElementsAre(0, flag::leap_second, 0));
  }
  EXPECT_EQ(time_of({.second = new_year + 86'399, .quality = leap_occurred}, 1).flags, 0);
}

std::vector<std::uint32_t> cut(ByteSpan bytes, std::size_t piece) {
  std::vector<std::uint32_t> fractions;
  FrameCutter cutter;
  for (std::size_t at = 0; at < bytes.size(); at += piece) {
    cutter.feed(bytes.subspan(at, std::min(piece, bytes.size() - at)));
    while (const auto frame = cutter.next()) fractions.push_back(frame->fraction);
  }
  return fractions;
}

TEST(C37, FramesAreCutHoweverTheBytesArrive) {
  Capture capture;
  for (int i = 0; i < 4; ++i) capture.data("AA01 FFFF AAAA AA02");
  for (std::size_t piece = 1; piece <= capture.bytes.size(); ++piece)
    EXPECT_THAT(cut(capture.bytes, piece), ElementsAre(0, 1, 2, 3)) << piece;
}

TEST(C37, DamageToAnyBitCostsOneFrameAndNoWait) {
  Capture capture;
  for (int i = 0; i < 4; ++i) capture.data("AA01 FFFF AAAA AA02");
  const std::size_t size = capture.bytes.size() / 4;
  for (std::size_t bit = 8 * size; bit < 16 * size; ++bit) {
    Bytes damaged = capture.bytes;
    damaged[bit / 8] ^= 1U << bit % 8;
    for (const std::size_t piece : {1, 1000})
      ASSERT_THAT(cut(damaged, piece), ElementsAre(0, 2, 3)) << bit;
  }
}

TEST(C37, DataWaitsForItsConfiguration) {
  Capture capture;
  capture.data("0000 0000 0000 0001");
  EXPECT_THAT(error_of(capture.read()), says("no CFG-2"));
  EXPECT_THAT(rows_in(capture.config({.pmus = {small_pmu()}}).read()), ElementsAre(says("60 0 1")));
}

TEST(C37, FramesAfterAnAnnouncedChangeAreReadByTheNewConfiguration) {
  Capture capture;
  capture.config({.kind = FrameKind::config3, .pmus = {small_pmu(1)}})
      .data("0000 0000 0000 0001")
      .data("0400 0000 0000 0002");
  capture.data("0000 0000 0000 0003");
  EXPECT_THAT(capture.read()->notes, ElementsAre(says("known to describe, left out: 1")));
  EXPECT_THAT(rows_in(capture.read()), ElementsAre(says(" 0 1"), says(" 0 2")));
  capture.config({.kind = FrameKind::config3, .pmus = {small_pmu(10)}});
  EXPECT_THAT(rows_in(capture.read()), ElementsAre(says(" 0 1"), says(" 0 2"), says(" 0 30")));
}

TEST(C37, AStragglerFromBeforeAChangeIsNotReadByTheNewConfiguration) {
  Capture capture;
  capture.config({.kind = FrameKind::config3, .pmus = {small_pmu(1)}});
  capture.config({.kind = FrameKind::config3, .pmus = {small_pmu(10)}});
  for (const std::uint32_t fraction : {2, 1, 3}) {
    capture.data("0000 0000 0000 0001", {.second = some_second, .fraction = fraction});
  }
  EXPECT_THAT(rows_in(capture.read()), ElementsAre(says("002000Z"), says("003000Z")));
  EXPECT_THAT(capture.read()->notes, Contains(says("left out: 1")));
}

// Were every false start checked, this would take minutes.
TEST(C37, FramesAreFoundAfterMegabytesOfFalseStarts) {
  Capture capture;
  capture.config({.pmus = {small_pmu()}});
  for (int i = 0; i < 4'000'000; ++i) append_big<std::uint32_t>(capture.bytes, 0xAA01'FFFF);
  for (int i = 0; i < 10; ++i) capture.data("0000 0000 0000 0001");
  EXPECT_THAT(rows_in(capture.read()), Contains(says("009000Z 60 0 1")));
}

TEST(C37, NewChannelsMakeANewSensor) {
  Capture capture;
  capture.config({.pmus = {small_pmu()}})
      .data("0000 0000 0000 0001")
      .data("0000 42700000 00000000")
      .config({.pmus = {{.station = "North"}}});
  const auto recordings = capture.read()->recordings;
  ASSERT_EQ(recordings.size(), 2);
  EXPECT_EQ(recordings[1].sensor.name, "North~2");
}

TEST(C37, RefusesUnknownVersionsAndCutConfigurations) {
  EXPECT_THAT(error_of(Capture().data("0000", {.version = 3}).read()), says("version 3"));
  for (const FrameKind kind : {FrameKind::config2, FrameKind::config3}) {
    const Bytes bytes = Capture().config({.kind = kind, .pmus = {small_pmu()}}).bytes;
    const ByteSpan body =
        frame_at(bytes).value_or(Frame()).body.subspan(kind == FrameKind::config3 ? 2 : 0);
    EXPECT_EQ(parse_config(kind, body).value().pmus, std::vector{small_pmu()});
    for (std::size_t size = 0; size < body.size(); ++size)
      EXPECT_FALSE(parse_config(kind, body.first(size))) << size;
  }
}

TEST(C37, AConfig3PrevailsOverItsConfig2InAnyOrder) {
  Pmu full = small_pmu(0.25);
  full.analogs[0].offset = -1;
  full.station = "North, by the river bank";
  const StreamConfig third{.kind = FrameKind::config3, .pmus = {full}};
  const StreamConfig second{.pmus = {full}};
  for (const std::string_view order : {"23d", "32d", "2d3d", "3d2d", "d23", "2d3d2d"}) {
    Capture capture;
    for (const char kind : order)
      kind == 'd' ? capture.data("0000 0000 0000 0064")
                  : capture.config(kind == '2' ? second : third);
    const auto contents = capture.read();
    EXPECT_THAT(rows_in(contents), testing::Each(testing::EndsWith(" 24"))) << order;
    ASSERT_EQ(contents->recordings.size(), 1) << order;
    EXPECT_EQ(contents->recordings[0].size(), std::ranges::count(order, 'd')) << order;
    EXPECT_EQ(contents->recordings[0].sensor.name, full.station) << order;
  }
}

TEST(C37, ASensorKeepsWhatItsConfigurationSays) {
  Pmu pmu{.station = "North", .id = 7, .phasors = {{.name = "V", .phase = "B"}}, .bits = {"open"}};
  pmu.bits.resize(16);
  pmu.normal_words = {1};
  pmu.nominal_hertz = 50;
  const auto contents = Capture()
                            .config({.kind = FrameKind::config3, .pmus = {pmu}})
                            .data("0000 00000000 00000000 42480000 00000000 0000")
                            .read();
  const SensorSpec& sensor = contents.value().recordings[0].sensor;
  EXPECT_EQ(sensor.installation, (Installation{"North", "7", 50}));
  EXPECT_EQ(sensor.channels[1].phase, "B");
  EXPECT_EQ(sensor.channels.back().normal_state, true);
}

TEST(C37, AFactorThatIsNotAppliedIsNamed) {
  Pmu pmu = small_pmu();
  pmu.analogs[0].user_factor = -20;
  EXPECT_THAT(Capture().config({.pmus = {pmu}}).data("0000 0000 0000 0001").read()->notes,
              ElementsAre(says("'v'", "-20", "not applied")));
}

TEST(C37, AFractionOfASecondOrMoreIsLeftOutAndCounted) {
  Capture capture;
  capture.config({.pmus = {small_pmu()}});
  for (const std::uint32_t fraction : {0, 9'200'000, 1'000'000, 999'999})
    capture.data("0000 0000 0000 0001", {.second = some_second, .fraction = fraction});
  EXPECT_THAT(rows_in(capture.read()), ElementsAre(says("30.000000"), says("30.999999")));
  EXPECT_THAT(capture.read()->notes, ElementsAre(says("fraction", "left out: 2")));
}

// The seconds, from `some_second`, of the frames that are kept.
std::vector<std::int64_t> kept_of(const std::vector<std::int64_t>& seconds, Lines& notes) {
  Capture capture;
  capture.config({.pmus = {small_pmu()}});
  for (const std::int64_t second : seconds) {
    capture.data("0000 0000 0000 0001",
                 {.second = static_cast<std::uint32_t>(some_second + second)});
  }
  const Contents contents = capture.read().value();
  notes = said_of(contents);
  std::vector<std::int64_t> kept;
  for (const SensorTime time : contents.recordings[0].times)
    kept.push_back(time.time_since_epoch() / std::chrono::seconds(1) - some_second);
  return kept;
}

TEST(C37, WildTimesAreLeftOutButAGapIsNot) {
  constexpr std::int64_t unset = -std::int64_t{some_second};
  constexpr std::int64_t rolled_over = 1024 * 7 * 86'400;
  Lines notes;
  EXPECT_THAT(kept_of({0, unset, rolled_over, 1}, notes), ElementsAre(0, 1));
  EXPECT_THAT(notes, ElementsAre(says("'North'", "1970-01-01", "left out: 2")));
  EXPECT_THAT(kept_of({unset, unset + 1, unset + 2, 0, 1, rolled_over}, notes), ElementsAre(0, 1));
  EXPECT_THAT(kept_of({0, 1, 3600, 2, -3600, 3}, notes), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(kept_of({0, 1, 90'000, 90'001}, notes), ElementsAre(0, 1, 90'000, 90'001));
  EXPECT_THAT(notes, ElementsAre(says("after a break", ": 2")));
  Capture never_set;
  never_set.config({.pmus = {small_pmu()}}).data("0000 0000 0000 0001", {.second = 5});
  EXPECT_THAT(error_of(never_set.read()), says("'North'", "1970"));
}

TEST(C37, TwoPmusOfOneFrameNeverMerge) {
  const auto contents = Capture()
                            .config({.pmus = {small_pmu(), small_pmu()}})
                            .data("0000 0000 0000 0001  0000 0000 0000 0001")
                            .read();
  ASSERT_EQ(contents->recordings.size(), 2);
  EXPECT_EQ(contents->recordings[1].sensor.name, "North~2");
}

// A big-endian pcap of Ethernet with a VLAN tag.
struct Pcap {
  void add(std::uint8_t protocol, ByteSpan segment, std::uint16_t fragment = 0) {
    Bytes packet = hex("000000000001 000000000002 8100 0001 0800 4500");
    append_big<std::uint16_t>(packet, 20 + segment.size());
    append_big<std::uint32_t>(packet, fragment);
    append_big<std::uint32_t>(packet, protocol << 16);
    append_big<std::uint32_t>(packet, sender);
    append_big<std::uint32_t>(packet, 0x7F000002);
    packet.insert(packet.end(), segment.begin(), segment.end());
    add_frame(packet);
  }

  // With a hop-by-hop header before that of the fragment.
  void add_ipv6_fragment(ByteSpan datagram, std::size_t first, std::size_t last) {
    Bytes packet = hex("000000000001 000000000002 86DD 60000000");
    append_big<std::uint16_t>(packet, 16 + last - first);
    packet.resize(packet.size() + 34);
    append_big<std::uint64_t>(packet, 0x2C00'0104'0000'0000);
    append_big<std::uint32_t>(packet, 17 << 24 | first | (last < datagram.size() ? 1 : 0));
    append_big<std::uint32_t>(packet, 0x12345678);
    packet.insert(packet.end(), datagram.begin() + first, datagram.begin() + last);
    add_frame(packet);
  }

  void add_udp(ByteSpan payload, std::uint16_t port = 4713) { add(17, datagram_of(payload, port)); }

  static Bytes datagram_of(ByteSpan payload, std::uint16_t port = 4713) {
    Bytes datagram;
    for (const std::size_t word : {std::size_t{port}, 0xC000UL, 8 + payload.size(), 0UL})
      append_big<std::uint16_t>(datagram, word);
    datagram.insert(datagram.end(), payload.begin(), payload.end());
    return datagram;
  }

  void add_frame(Bytes packet) {
    packet.resize(packet.size() + 4);  // Padding, which is no part of the payload.
    for (const std::size_t word : {0UL, 0UL, packet.size(), packet.size()})
      append_big<std::uint32_t>(bytes, word);
    bytes.insert(bytes.end(), packet.begin(), packet.end());
  }

  void add_tcp(ByteSpan stream, std::size_t first, std::size_t last,
               const std::string& ports = "1268 C000") {
    Bytes segment = hex(ports);
    append_big<std::uint32_t>(segment, 0xFFFF'FFF0 + first);
    for (const ByteSpan part : {ByteSpan(tcp_rest), stream.subspan(first, last - first)})
      segment.insert(segment.end(), part.begin(), part.end());
    add(6, segment);
  }

  std::uint32_t sender = 0x7F000001;
  const Bytes tcp_rest = hex("00000000 5010 0000 00000000");
  Bytes bytes = hex("A1B2C3D4 0002 0004 00000000 00000000 0000FFFF 00000001");
};

TEST(Pcap, PutsTcpBackTogetherAndJoinsItWithUdp) {
  Capture capture;
  const Bytes stream = capture.config({.pmus = {small_pmu()}}).data("0000 0000 0000 0001").bytes;
  Pcap pcap;
  pcap.add_tcp(stream, 0, 10);
  pcap.add_tcp(stream, 40, stream.size());
  pcap.add_tcp(stream, 0, 20);
  pcap.add_tcp(stream, 15, 45);
  capture.bytes = hex("1269 C000 0000 0000");
  const Bytes datagram = capture.data("0000 0000 0000 0002").bytes;
  pcap.add(17, ByteSpan(datagram).subspan(16), 2);
  pcap.add(17, ByteSpan(datagram).first(16), 0x2000);
  const auto contents = read_capture(pcap.bytes, {});
  ASSERT_THAT(rows_in(contents), ElementsAre(says(" 0 1"), says(" 0 2")));
  EXPECT_THAT(said_of(*contents), testing::IsEmpty());
  pcap.bytes.pop_back();
  EXPECT_THAT(error_of(read_capture(pcap.bytes, {})), says("packet 6", "cut short"));
}

Bytes one_frame_of(const std::string& value, std::uint32_t fraction = 0) {
  return Capture()
      .config({.pmus = {small_pmu()}})
      .data("0000 0000 0000 " + value, {.second = some_second, .fraction = fraction})
      .bytes;
}

TEST(Pcap, JoinsIpv6FragmentsInAnyOrderAndCountsThoseThatAreLost) {
  const Bytes datagram = Pcap::datagram_of(one_frame_of("0007"));
  Pcap pcap;
  pcap.add_ipv6_fragment(datagram, 48, datagram.size());
  pcap.add_ipv6_fragment(datagram, 0, 24);
  pcap.add_ipv6_fragment(datagram, 0, 24);
  pcap.add_ipv6_fragment(datagram, 24, 48);
  EXPECT_THAT(rows_in(read_capture(pcap.bytes, {})), ElementsAre(says(" 0 7")));
  pcap.add_ipv6_fragment(datagram, 0, 24);
  EXPECT_THAT(read_capture(pcap.bytes, {})->notes,
              Contains(says("capture lacks: " + std::to_string(datagram.size() - 24))));
}

// Blocks of 32-bit words, then a packet.
void append_block(Bytes& to, std::uint32_t type, std::vector<std::uint32_t> words, bool big,
                  Bytes packet = {}) {
  packet.resize((packet.size() + 3) / 4 * 4);
  const auto size = static_cast<std::uint32_t>(12 + 4 * words.size() + packet.size());
  const auto put = [&](std::uint32_t word) {
    append_big(to, big ? word : boost::endian::endian_reverse(word));
  };
  words.insert(words.begin(), {type, size});
  std::ranges::for_each(words, put);
  to.insert(to.end(), packet.begin(), packet.end());
  put(size);
}

TEST(Pcap, ReadsInterfacesAndSectionsOfDifferentKinds) {
  const auto packet = [](std::uint32_t number, std::size_t link_header_dropped) {
    Pcap pcap;
    pcap.add_udp(one_frame_of("000" + std::to_string(number), number));
    return Bytes(pcap.bytes.begin() + 40 + link_header_dropped, pcap.bytes.end());
  };
  Bytes file;
  std::uint32_t number = 0;
  for (const bool big : {false, true}) {
    append_block(file, 0x0A0D0D0A, {0x1A2B3C4D, big ? 0x10000U : 1U, ~0U, ~0U}, big);
    for (const std::uint32_t link : {1U, 101U, 189U})
      append_block(file, 1, {big ? link << 16 : link, 1000 * link}, big);
    for (const std::uint32_t interface : {0U, 1U, 2U}) {
      const Bytes frame = packet(++number, interface == 0 ? 0 : 18);
      const auto size = static_cast<std::uint32_t>(frame.size());
      append_block(file, 6, {interface, 0, 0, size, size}, big, frame);
    }
  }
  const auto contents = read_capture(file, {});
  ASSERT_THAT(rows_in(contents),
              ElementsAre(says(" 0 1"), says(" 0 2"), says(" 0 4"), says(" 0 5")));
  EXPECT_THAT(said_of(*contents), ElementsAre(says("USB", "left out: 2")));
  for (std::size_t cut = 1; cut < 40; ++cut)
    EXPECT_THAT(error_of(read_capture(ByteSpan(file).first(file.size() - cut), {})),
                says("packet 6"));
}

TEST(C37, ACfg3StandsInOnlyForTheCfg2ThatItRetold) {
  const auto second = [](std::string analog) {
    StreamConfig config{.pmus = {small_pmu()}};
    config.pmus[0].analogs[0].name = std::move(analog);
    return config;
  };
  const auto third = [](double scale) {
    return StreamConfig{.kind = FrameKind::config3, .pmus = {small_pmu(scale)}};
  };
  const std::string frame = "0000 0000 0000 0001";
  EXPECT_THAT(rows_in(Capture()
                          .config(second("v"))
                          .data(frame)
                          .config(third(2))
                          .config(second("v"))
                          .data(frame)
                          .config(third(3))
                          .config(second("v"))
                          .data(frame)
                          .read()),
              ElementsAre(says(" 0 2"), says(" 0 2"), says(" 0 3")));
  // The device is set up anew, and does not count the change.
  const auto changed = Capture()
                           .config(second("v"))
                           .config(third(2))
                           .data(frame)
                           .config(second("w"))
                           .data(frame)
                           .read();
  ASSERT_THAT(rows_in(changed), ElementsAre(says(" 0 2"), says(" 0 1")));
  EXPECT_EQ(changed->recordings.back().sensor.channels.back().name, "w");
}

TEST(Pcap, CountsWholeFramesThatTcpSentAndTheCaptureMissed) {
  Capture capture;
  const std::size_t first = capture.config({.pmus = {small_pmu()}}).bytes.size();
  const Bytes stream = capture.data("0000 0000 0000 0001").data("0000 0000 0000 0002").bytes;
  Pcap pcap;
  pcap.add_tcp(stream, 0, first);
  pcap.add_tcp(stream, first + 24, stream.size());
  EXPECT_THAT(read_capture(pcap.bytes, {})->notes, ElementsAre(says("capture lacks: 24")));
}

Bytes frame_of(unsigned value, std::uint32_t second, std::uint32_t fraction = 0) {
  return Capture()
      .data(fmt::format("0000 0000 0000 {:04X}", value),
            {.second = some_second + second, .fraction = fraction})
      .bytes;
}

TEST(Pcap, AFlowTakesAnothersConfigurationOnlyIfThatIsItsDevices) {
  const Bytes own = one_frame_of("0002");
  const Bytes other = frame_of(1, 0);
  const auto rows_with = [&](const auto& add_other) {
    Pcap pcap;
    pcap.add_tcp(own, 0, own.size());
    add_other(pcap);
    return rows_in(read_capture(pcap.bytes, {}));
  };
  const auto only_its_own = ElementsAre(says(" 0 2"));
  const Bytes later = frame_of(1, 1);
  EXPECT_THAT(rows_with([&](Pcap& to) { to.add_tcp(later, 0, later.size(), "1269 C000"); }),
              only_its_own);
  EXPECT_THAT(rows_with([&](Pcap& to) { to.add_udp(other); }), only_its_own);
  EXPECT_THAT(rows_with([&](Pcap& to) {
                to.add_udp(later, 4713);
                to.add_udp(frame_of(3, 1), 4714);
              }),
              only_its_own);
  EXPECT_THAT(rows_with([&](Pcap& to) { to.add_tcp(later, 0, later.size(), "1268 C001"); }),
              ElementsAre(says(" 0 2"), says(" 0 1")));
}

TEST(Pcap, DatagramsMayComeBeforeTheirConfigurationOnTcp) {
  const Bytes config = Capture().config({.pmus = {small_pmu()}}).bytes;
  Pcap pcap;
  pcap.add_udp(frame_of(1, 0));
  pcap.add_tcp(config, 0, config.size());
  pcap.add_udp(frame_of(2, 1));
  EXPECT_THAT(rows_in(read_capture(pcap.bytes, {})), ElementsAre(says(" 0 1"), says(" 0 2")));
}

TEST(Pcap, TheRotatedPartsOfAConnectionAreReadInAnyOrder) {
  Capture capture;
  capture.config({.kind = FrameKind::config3, .pmus = {small_pmu(2)}});
  capture.data("0000 0000 0000 0002").data("0400 0000 0000 0002").data("0000 0000 0000 0001");
  capture.config({.kind = FrameKind::config3, .pmus = {small_pmu(4)}}).data("0000 0000 0000 0001");
  const std::size_t part = capture.bytes.size() / 4 + 1;
  std::array<std::size_t, 4> order{0, 1, 2, 3};
  do {
    Pcap pcap;
    for (const std::size_t each : order)
      pcap.add_tcp(capture.bytes, each * part, std::min((each + 1) * part, capture.bytes.size()));
    EXPECT_THAT(rows_in(read_capture(pcap.bytes, {})),
                testing::AllOf(testing::SizeIs(4), testing::Each(testing::EndsWith(" 4"))));
  } while (std::ranges::next_permutation(order).found);
}

StreamConfig scaled_by(double scale) {
  return {.kind = FrameKind::config3, .pmus = {small_pmu(scale)}};
}

TEST(C37, AChangeBeforeTheFirstFrameShowsInTheNextAnswer) {
  for (const bool asked : {true, false}) {
    Capture capture;
    capture.config(scaled_by(2)).data("0000 0000 0000 0001").data("0000 0000 0000 0001");
    if (asked) append_command(capture.bytes, Frame().stream, CommandCode::config3, {});
    const auto contents = capture.config(scaled_by(4)).data("0000 0000 0000 0001").read();
    EXPECT_THAT(said_of(*contents),
                ElementsAre(says("'North'", asked ? "are left out: 2" : "read wrongly: 2")));
    EXPECT_EQ(rows_in(contents).size(), asked ? 1 : 3);
    EXPECT_THAT(rows_in(contents).back(), says(" 0 4"));
  }
}

TEST(C37, AnUnannouncedChangeCostsOnlyItsPmusFramesSinceTheLastAnswer) {
  StreamConfig config{.kind = FrameKind::config3, .pmus = {small_pmu(2), small_pmu(3)}};
  config.pmus[1].station = "South";
  const std::string frame = "0000 0000 0000 0001 0000 0000 0000 0001";
  Capture capture;
  capture.config(config).data(frame).config(config).data(frame);
  append_command(capture.bytes, Frame().stream, CommandCode::config3, {});
  config.pmus[0].analogs[0].scale = 4;
  EXPECT_THAT(rows_in(capture.config(config, 7).data(frame).read()),
              ElementsAre(says("000000Z 60 0 2"), says("002000Z 60 0 4"), says(" 0 3"),
                          says(" 0 3"), says(" 0 3")));
}

TEST(C37, ABitOfVersionOneThatIsUpFromTheStartMayHaveRisenAtAChange) {
  Capture capture;
  const auto send = [&](const char* body) {
    capture.data(body, {.version = 1, .second = some_second, .fraction = capture.next++});
  };
  capture.config(scaled_by(2));
  send("0400 0000 0000 0001");
  append_command(capture.bytes, Frame().stream, CommandCode::config3, {});
  capture.config(scaled_by(4));
  for (const char* stat : {"0400 0000 0000 0001", "0000 0000 0000 0001"}) send(stat);
  EXPECT_THAT(rows_in(capture.read()), ElementsAre(testing::EndsWith(" 4")));
}

TEST(Pcap, AChangeMayFallBetweenAReconnectionsConfigurationAndItsFirstFrame) {
  const Bytes first = Capture().config(scaled_by(2)).data("0400 0000 0000 0002").bytes;
  const auto read_with = [&](const Capture& second) {
    Pcap pcap;
    pcap.add_tcp(first, 0, first.size());
    pcap.add_tcp(second.bytes, 0, second.bytes.size(), "1268 C001");
    return read_capture(pcap.bytes, {});
  };
  const auto all_right = [](int rows) {
    return testing::AllOf(testing::SizeIs(rows), testing::Each(testing::EndsWith(" 4")));
  };
  Capture changed{.next = 1};
  changed.config(scaled_by(2)).data("0000 0000 0000 0001");
  EXPECT_THAT(rows_in(read_with(changed)), all_right(1));
  EXPECT_THAT(read_with(changed)->notes, ElementsAre(says("left out: 1")));
  changed.config(scaled_by(4)).data("0000 0000 0000 0001");
  EXPECT_THAT(rows_in(read_with(changed)), all_right(3));
  EXPECT_THAT(
      rows_in(read_with(Capture{.next = 1}.config(scaled_by(4)).data("0000 0000 0000 0001"))),
      all_right(2));
  EXPECT_THAT(
      rows_in(read_with(Capture{.next = 1}.config(scaled_by(2)).data("0400 0000 0000 0002"))),
      all_right(2));
}

TEST(Pcap, CopiesDoNotMakeTheFramesBetweenTwoOutagesWild) {
  Pcap pcap;
  pcap.add_udp(Capture().config({.data_rate = 1, .pmus = {small_pmu()}}).bytes);
  for (std::uint32_t second = 0; second < 180; ++second) {
    if ((second >= 60 && second < 75) || (second >= 105 && second < 120)) continue;
    for (int copy = 0; copy < 2; ++copy) pcap.add_udp(frame_of(1, second));
  }
  EXPECT_EQ(read_capture(pcap.bytes, {}).value().recordings.at(0).size(), 150);
}

TEST(Pcap, TwoSourcesWithOneStationAndIdAreTwoSensors) {
  Pcap hosts;
  hosts.add_udp(one_frame_of("00E6"));
  hosts.sender = 0x7F000009;
  hosts.add_udp(one_frame_of("0045", 1));
  const auto contents = read_capture(hosts.bytes, {});
  ASSERT_THAT(rows_in(contents), ElementsAre(says(" 230"), says(" 69")));
  EXPECT_EQ(contents->recordings.at(1).sensor.name, "North~2");
  EXPECT_THAT(said_of(*contents), ElementsAre(says("127.0.0.9", "North~2")));

  for (const auto& [value, sensors] : {std::pair("0045", 2), {"00E6", 1}}) {
    Pcap ports;
    ports.add_udp(one_frame_of("00E6"));
    ports.add_udp(one_frame_of(value), 4714);
    EXPECT_EQ(read_capture(ports.bytes, {})->recordings.size(), sensors);
  }
}

}  // namespace
}  // namespace freezeframe::formats::c37
