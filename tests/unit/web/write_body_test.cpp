#include "web/write_body.h"

#define ZLIB_CONST
#include <gmock/gmock.h>
#include <zlib.h>

namespace freezeframe::web {
namespace {

using testing::HasSubstr;

constexpr std::string_view record = R"({"sensor": "a],{\"", "values": {"v": NaN}, "flags": []})";

std::string gzip(std::string_view text) {
  z_stream stream{.next_in = reinterpret_cast<const Bytef*>(text.data()),
                  .avail_in = static_cast<uInt>(text.size())};
  deflateInit2(&stream, Z_BEST_SPEED, Z_DEFLATED, MAX_WBITS + 16, 8, Z_DEFAULT_STRATEGY);
  std::string packed(deflateBound(&stream, text.size()), '\0');
  stream.next_out = reinterpret_cast<Bytef*>(packed.data());
  stream.avail_out = static_cast<uInt>(packed.size());
  EXPECT_EQ(deflate(&stream, Z_FINISH), Z_STREAM_END);
  packed.resize(stream.total_out);
  deflateEnd(&stream);
  return packed;
}

TEST(WriteBody, AnArrayGivesALineForEachElement) {
  const auto lines = [](const std::string& body) {
    return lines_in(body, Coding::identity).value();
  };
  EXPECT_EQ(lines(fmt::format("\xEF\xBB\xBF [\r\n{0} ,7,[1,2],{{\n}}]\n[{0}][]", record)),
            fmt::format("{0}\n7\n[1,2]\n{{ }}\n{0}\n", record));
  EXPECT_EQ(lines(" [ ] "), "");
}

TEST(WriteBody, AnArrayThatIsBrokenOrCutShortIsRefusedWhole) {
  const std::string whole = fmt::format("[{0},{0}]", record);
  for (std::size_t size = 1; size < whole.size(); ++size)
    EXPECT_FALSE(lines_in(whole.substr(0, size), Coding::identity)) << size;
  for (const char* form : {"[{0},]", "[,{0}]", "[{0},,{0}]", "[{0}]{0}", "[{0}}}", "[{0}]]"})
    EXPECT_FALSE(lines_in(fmt::format(fmt::runtime(form), record), Coding::identity)) << form;
}

TEST(WriteBody, OneWithNoRecordIsRefused) {
  for (const char* body : {"cpu,host=a v=1 17\n", "time,v\n1,2", R"({"metrics": []})", "[1]"}) {
    EXPECT_THAT(lines_in(body, Coding::identity).error().message, HasSubstr("line 1: "));
    EXPECT_FALSE(lines_in(gzip(body), Coding::compressed));
  }
  EXPECT_TRUE(lines_in(fmt::format("nonsense\n\n{}", record), Coding::identity));
}

TEST(WriteBody, EveryMemberOfAGzipFileIsRead) {
  const std::string line = fmt::format("{}\n", record);
  for (const Coding coding : {Coding::compressed, Coding::identity})
    EXPECT_EQ(lines_in(gzip(line) + gzip("") + gzip(line), coding).value(), line + line);
}

TEST(WriteBody, DamagedGzipIsRefusedWhole) {
  const std::string packed = gzip(record);
  for (std::size_t at = 1; at < packed.size(); ++at) {
    EXPECT_FALSE(lines_in(packed.substr(0, at), Coding::compressed)) << at;
    EXPECT_FALSE(lines_in(packed + packed.substr(0, at), Coding::compressed)) << at;
    std::string flipped = packed;
    flipped[at] ^= 4;
    EXPECT_EQ(lines_in(flipped, Coding::compressed).value_or(std::string(record)), record) << at;
  }
  EXPECT_FALSE(lines_in(std::string(record), Coding::compressed));
}

TEST(WriteBody, TheLimitHoldsOnceItIsDecompressed) {
  const std::string text = std::string(record) + std::string(200'000, ' ');
  EXPECT_TRUE(lines_in(gzip(text), Coding::compressed, text.size()));
  EXPECT_THAT(lines_in(gzip(text) + gzip(" "), Coding::compressed, text.size()).error().message,
              HasSubstr("split it"));
}

TEST(WriteBody, AnUnknownCodingIsRefused) {
  EXPECT_EQ(parse_coding("GZip ").value(), Coding::compressed);
  for (const char* name : {"br", "zstd", "snappy", "gzip, gzip"}) EXPECT_FALSE(parse_coding(name));
}

}  // namespace
}  // namespace freezeframe::web
