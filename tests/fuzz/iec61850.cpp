// The input is tried as SCL, as a capture, and as changes to sound frames of Sampled Values and
// GOOSE.
#include <fuzzer/FuzzedDataProvider.h>

#include <boost/algorithm/hex.hpp>

#include "directory/names.h"
#include "field_data.h"
#include "formats/characters.h"
#include "formats/iec61850/capture.h"
#include "formats/packet_file.h"

using namespace freezeframe;
using namespace freezeframe::formats;

namespace {

const std::string sound_scl = R"(<SCL><IED name="P"><AccessPoint><Server><LDevice inst="D"><LN0>
<DataSet name="S"><FCDA ldInst="D" lnClass="TCTR" lnInst="1" doName="A" fc="MX"/></DataSet>
<SampledValueControl smvID="M" datSet="S" confRev="1" smpRate="80"/>
<GSEControl name="G" datSet="S" confRev="1"/></LN0><LN lnClass="TCTR" inst="1" lnType="L">
<DOI name="A"><SDI name="sVC"><DAI name="scaleFactor"><Val>0.5</Val></DAI></SDI></DOI></LN>
</LDevice></Server></AccessPoint></IED><DataTypeTemplates>
<LNodeType id="L"><DO name="A" type="O"/></LNodeType><DOType id="O">
<DA name="instMag" bType="Struct" type="V" fc="MX" count="0"/><DA name="q" bType="Quality" fc="MX"/>
</DOType><DAType id="V"><BDA name="i" bType="INT32"/></DAType></DataTypeTemplates></SCL>)";

std::string sound_frame(FuzzedDataProvider& in) {
  const std::string count = in.PickValueInArray({"0f9e", "0f9f", "0000", "0001", "12bf"});
  const std::string sampled = "88ba4000002a000000006020800101a21b301980014d8202" + count +
                              "830300000185010287080000000700000000";
  const std::string goose =
      "88b80001003800000000612e800c50442f4c4c4e3024474f2447810164840865000000000000"
      "0a8501018801018a0102ab088501078403030000";
  return boost::algorithm::unhex("010ccd040000020000000001" + (in.ConsumeBool() ? sampled : goose));
}

std::string changed(std::string text, FuzzedDataProvider& in) {
  for (int left = in.ConsumeIntegralInRange(0, 3); left > 0; --left) {
    const auto at = in.ConsumeIntegralInRange<std::size_t>(0, text.size());
    const std::string other = in.ConsumeRandomLengthString(40);
    text.replace(at, in.ConsumeBool() ? other.size() : 1, other);
  }
  return text;
}

std::string capture_of(FuzzedDataProvider& in) {
  std::string file;
  const auto add = [&](std::initializer_list<std::uint32_t> words) {
    file.append(reinterpret_cast<const char*>(words.begin()), 4 * words.size());
  };
  add({0xA1B2'3C4D, 0x0004'0002, 0, 0, 0xFFFF, 1});
  while (in.remaining_bytes() > 0) {
    const std::string frame = changed(sound_frame(in), in);
    const auto size = static_cast<std::uint32_t>(frame.size());
    add({0x6500'0000U + in.ConsumeIntegralInRange(0U, 2U),
         in.ConsumeIntegral<std::uint8_t>() * 3'900'000U, size, size});
    file += frame;
  }
  return file;
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const ByteSpan bytes(data, size);
  std::ignore = iec61850::parse_scl(as_text(bytes), "input");
  if (is_packet_capture(bytes)) check_contents(iec61850::read_capture(bytes, {}));

  FuzzedDataProvider in(data, size);
  const FileOptions options{
      .scl = iec61850::parse_scl(changed(sound_scl, in), "input").value_or(nullptr),
      .sample_rate = in.ConsumeBool() ? 4000U : 0U};
  const Result<Contents> contents = iec61850::read_capture(as_bytes(capture_of(in)), options);
  CHECK(contents.has_value(), "no frame stops a capture");
  for (const Recording& each : contents->recordings)
    CHECK(options.scl || directory::check_sensor(each.sensor), "any stream can be registered");
  check_contents(contents);
  return 0;
}
