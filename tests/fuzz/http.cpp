// Any bytes, as what a client sends to `serve`, get whole answers or none, and the connection ends.
#include <sys/socket.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <filesystem>
#include <thread>

#include "base/check.h"
#include "runtime/descriptor.h"
#include "web/connection.h"
#include "web/query.h"
#include "web/read_arguments.h"

using namespace freezeframe;
using namespace freezeframe::web;

namespace {

// What a read does before it needs a cluster.
Result<> take_arguments(const Request& request, Response& response) {
  Query query(request);
  const std::string zone = query.take("tz").value_or("UTC");
  TRY(Moments::parse(query.take_all("t"), zone));
  ReadArguments arguments{.tags = query.take_all("tag"),
                          .wait = query.take("wait").value_or("1s"),
                          .revision = query.take("revision").value_or("")};
  arguments.replica = TRY(query.take_number("replica"));
  arguments.with_late = TRY(query.take_flag("with_late"));
  TRY(query.finish());
  TRY(arguments.parse(zone));
  return response.write("{}");
}

std::ptrdiff_t count_threads() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {});
}

std::string answers_to(ByteSpan input) {
  std::array<int, 2> ends{};
  CHECK(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) == 0, "makes sockets");
  const Descriptor client(ends[0]);
  CHECK(::write(client.get(), input.data(), input.size()) == std::ssize(input), "sends");
  ::shutdown(client.get(), SHUT_WR);

  const std::ptrdiff_t threads = count_threads();
  boost::asio::io_context context;
  const auto busy = boost::asio::make_work_guard(context);
  Connections all{take_arguments};
  serve_connection({context, boost::asio::ip::tcp::v4(), ends[1]}, nullptr, all);
  std::string answers;
  std::array<char, 1 << 16> piece{};
  for (bool open = true; open;) {
    open = all.open > 0;
    if (open) context.run_one();
    for (ssize_t size = 0;
         (size = ::recv(client.get(), piece.data(), piece.size(), MSG_DONTWAIT)) > 0;)
      answers.append(piece.data(), size);
  }
  // A request's thread outlives it by a moment, and what it still holds would count as a leak.
  while (count_threads() > threads) std::this_thread::yield();
  return answers;
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string answers = answers_to({data, size});
  if (std::string(data, data + size).find("HEAD") != std::string::npos)
    return 0;  // It has no body.
  for (std::size_t read = 0; read < answers.size();) {
    boost::beast::http::response_parser<boost::beast::http::string_body> parser;
    parser.eager(true);
    boost::beast::error_code error;
    read += parser.put(boost::asio::buffer(answers) + read, error);
    CHECK(!error && parser.is_done(), "an answer is whole");
    CHECK(parser.get().result_int() == 200 || parser.get().result_int() == 400,
          "a bad request is the client's fault");
  }
  return 0;
}
